# Two breaks that the checker missed at first

Component: testing. Status: current.

**Problem.** A checker that has never failed proves nothing. Seven patches each take a safeguard out of a copy of the
engine. Flags in the engine would be quicker, but they would be a way to switch a promise off. Five were caught at once.

**Stamps.** With the stamp ignored, `late-replies` still passed. A paused site did wake to several tries of one step.
But fragments are pure, so a reply to an older try has the same value. Harm needs a duplicate that arrives after the
next step has begun, and a site that wakes up says everything at once. So the site now runs for 1 ms in every 100, for
four seconds. Then 5 jobs returned wrong answers, and 11 failed with `INTERNAL`.

**The gate.** With its threshold at ten rows, 43 jobs failed with `INTERNAL` and nothing left the site: a log line
cannot be made with fewer than 50 rows. The checker failed the run, but for the wrong reason. The patch now also logs
such releases as resting on 50 rows, which no audit of the log could see. The recount from the source files caught 42.

**Limit.** A patch goes stale when the lines around it change. The command then stops, and the patch must be made again.

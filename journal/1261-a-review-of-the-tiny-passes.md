# A review of the tiny passes

Component: scan. Status: record.

**Bug H12.** The fault suite found it. A second reader checked the fix of [1260](1260-short-loops-among-a-bursts-passes.md).

**What was wrong.** With a fixed weight of 256, a stream of tiny jobs left a lone long loop 1/257 of the scan's threads. It had had 1/17.

**Fix.** A tiny pass weighs eight times as much as the other passes present, and no less than an urgent one. A lone loop has 1/17 again, and a burst keeps a ninth.

**Tests.** `TinyPassesTest` checks both shares, and that a real scan rests and then goes on. `WiringTest` checks that only partners are raised.
Each test of these and of 1260 was seen to fail with its rule taken out.

**The run.** `outages --size stand-in-slowly --seed 4102` ran once, unchanged, on eight cores at `45f1997f`, while the machine's other cores were busy. It passed, with 527 right answers.
In the two outages the loops that count took up to 48 and 36 s, and the last ended 28 and 61 s early. A job may have as little as 60 s.

**Cost.** As in 1260. No format or protocol changed.

## What remains

H12 stays listed. The cure covers only very light jobs, and all that remains in 1260 still does. While a tiny job is away, overloaded cores may give other jobs, short ones too, a ninth of their time.
A job whose steps were all tiny may bring a rebuild or a check of up to three reads into the tiny pass, within its first 20 steps.

# A proof in place of probes

Component: disclosure. Status: current.

**Problem.** A comparison was exempt from rule 5 if its function looked continuous at five points around the threshold, within three tolerances
(`0162`). A review fooled two of them (`0182`). A third attack survived the fix: a jump of one bit, added to zero times another column so that the
analysis loses sight of it, and then multiplied by 2^52. No tolerance on the value can be safe, because a script can rescale and shift it.

| Option | Verdict |
|---|---|
| Exempt every piecewise function of one value | structural, but `ifelse(x > c, 0.001, x)` drops the richest row |
| Enclose both pieces in intervals | a tolerance again |
| **Fold the constants at the threshold, and require the same double** | chosen |

If f(c) = g(c), then `ifelse(z > c, f(z), g(z))` is f(max(z, c)) + g(min(z, c)) - f(c), which the rules allow. The identity holds for the functions as
they are computed, rounding and all, and does not even need them to be continuous. `Piecewise` has no constant but its limits on size. Whether a piece is
zero throughout, which kept a hinge a filter, was also probed, and now follows from the operators.

**What an exact test loses.** `0182` rejected it because the published normal distribution meets its mirror image only to nine digits, and a probit always
passes through a stage with few positive scores. A softplus that is cut off at 20 or 30 does not meet exactly either. Both are now recognised by shape
(`Approximations`), and must meet in single precision besides. That is an exemption by structure, not a proof, and `docs/security.md` says what it opens.

Refused again, where 1 to 49 rows lie on one side: other spellings of those two, such as `0.5 + sign(z) * (0.5 - tail)`, and pieces whose constants meet only
on paper, such as a tariff in decimals. `min` and `max` spell the latter.

**The hinge** `z * (z > 0)` falls under the proof. On a computed score it now passes, so the squared hinge among the modellers' scripts runs, which `0162` refused.
On a stored column it stays a filter: that is how a careless analyst leaves out three rows, which rule 5 names.

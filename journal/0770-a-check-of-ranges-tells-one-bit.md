# What a check of ranges tells of single rows

Component: disclosure. Status: current.

**The problem.** The ranges of [R7](0557-jumps-that-every-run-passed-by-luck.md) need the sites, since a tie may lie in one row. But then so does a kink's width:
in `sum(y * (x > t))` it is the `y` of the rows at `t`. So it cannot be released, not even as an aggregate.

**The design.** The coordinator says what it assumes, and the site only refuses. A `RangeCheck` travels beside an ordinary fragment, which approvals and the gate judge as they always did.
Only if it is cleared does the site make a second pass, with ranges. The reply is the cleared aggregate, or `ROUNDING_DECIDES`, which is logged as any refusal is. The pass never ends early.

**Is that a new channel?** It is one bit a question, and the coordinator chooses the ranges and the allowance.

| It could ask | It can already, by | What limits it |
|---|---|---|
| whether any row has `x` in a narrow range | a filter on that range, which passes with no rows and is refused with a few | under approvals, only a value that is left open may have a range. A threshold that is fixed stays so |
| whether that row's `y` is above the allowance | the same filter, with `y` above a constant | the site rounds the allowance down to a power of four. Without approvals, rescaling undoes that |
| whether a sum's terms are all multiples of 1/256, and their total size | the sum's own last bits, and its magnitudes | the same |

So without approvals it adds nothing. With them, it adds for each approved aggregate and each choice of its open values the power of four above a width. Those open values already allow
differencing, which gives the same rows' values exactly. Where none is open, the width comes from the site's own library functions and sums, whose ties the perturbed forms of the recipe already move.

**Tests.** `RangeConsumerTest`, `ApprovedRangesTest`, and `SiteTotalTest` for a site with workers.

**Cost.** An approval leaves open each value that other rounding moves in its rehearsals. Should it fix one that has a range all the same, the site refuses the check as not admitted.
The job then goes by its perturbed runs, and the site's log has a refusal.

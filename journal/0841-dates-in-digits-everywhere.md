# Dates in digits, wherever they meet a date

Component: language. Status: current.

**Problem (W21, P4).** 20200101 was still taken for days since 1970 in a 1 x 1 matrix such as `cutoffs[j, 1]`, and in `outer`, `min`, `max`, `replace` and `contains`.
`outer` also compared codes of different levels. And the check was an effect of the run, so a failed threshold ended the job even if unused, or inside `ifRefused`.

**Cause.** The check looked only at scalars beside an operator.

**Fix.** It looks at every central operand of those functions, and is an input of their result. `outer` is checked as its operator is.

**Test.** `TextLevelsTest`.

**Cost.** 99991231 as a stand-in for "never" is refused too. `Inf` serves.

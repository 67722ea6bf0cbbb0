# Rounding decided a jump, a pole or a clamp, and every run agreed by luck (R7)

Component: accuracy. Status: current.

**How it showed.** Of 1,500 short scripts that give a value which is zero but for rounding to `sign`, `d / d`, `max(d * 1e16, 0.5)` and the like, 53 were returned and wrong at `0783a52b`,
and 32 after [R6](0556-values-that-no-run-disturbed.md). So were the fuzzer's seeds 3675443, 4037595, 4022286 and 3639787.

**Cause.** A perturbed run is a sample. It moves a value across zero but seldom onto it, an even use hides the sign, a clamp hides noise that is one-sided, and some results need two roundings at once. More runs do not end that.

**Fix.** A result is replayed with [ranges](../docs/accuracy.md#ranges), at the centre and in the rows, and refused if a kink decides it. Three choices were not obvious.

- **The replay comes last, and is no planned run.** It is fed the script's own aggregates as they were written, so no rewrite needs to know of ranges.
- **An aggregate's full range is measured by the perturbed runs,** since [no site may tell a width](0770-a-check-of-ranges-tells-one-bit.md). They are sound where a recipe is nearly linear, and the sites confirm that it is.
- **Ranges also acquit.** With refusals alone, 2.3% of the fuzzer's stable scripts were refused. A refused result is now returned if the sites confirm narrow full ranges that prove it.

## The first attempt

Plain ranges (`719d583a`) left none of the 1,500 wrong, but were held back, since they refused ordinary scripts that have one answer.

| It refused | Because | Now |
|---|---|---|
| `sqrt(s - min(s))`, `s == max(s)`, and `z - m` where `m` filled the gaps of `z` | only whole matrices were known to be one value | each cell has a name, which selecting and copying keep (`CellNames`) |
| `if (r > 1) r = 1` | any undecided branch was refused | both arms are run, and must give the same outputs (`BothArms`) |
| `mean(X %*% b > 0.2)` with a raw column of years | a solver's range bounds each coefficient alone, and was 25,000 times too wide for the scores | samples of the errors go with the ranges ([`0860`](0860-ranges-after-a-solver.md)) |

Then 166 scripts of the kind that analysts write were run with ranges and without: scaling, binning, ranks, imputation, scorecards and fits, on 26,000 loans. Two were refused only with ranges, and are mended:
`normalize` of a column that was clamped at 11.3, whose extreme was not known to be exact, and a rank counted from `svd`, whose least value's range went below zero.

[Loops and whole sums](0861-ranges-in-loops-and-whole-sums.md) needed rules of their own. None of the 1,500 scripts is now wrong, and none of their 326 stable controls is refused.

**Tests.** `RangeArithmeticTest`, `RangesTest`, `ReachOfRangesTest`, `SameValuesTest`, `BothArmsTest`, `FittedScoresTest`, `RangeConsumerTest` and `test_ties.py`, whose generator is `python3 -m verification.differential ties`.

## Cost

- One more run at the centre, with about five times the arithmetic. A job holds its aggregates until it ends, up to 32 MiB.
- A job that gives rounded rows to a jump or a curved function takes one more round trip, in which the sites send those aggregates again and make a pass that is not vectorized.
  A descent that starts from zero takes none. Those of the 166 scripts that completed took 8% more round trips.
- That pass can be most of a short job. The client's `validate` asks a hundred thresholds of one score, and on 120,000 rows and four busy cores went from about 1 s to as much as 28 s.
  Checks on the same rows now compute their common steps once (`CheckGroup`), and it takes under 3 s.
- A result that is in doubt takes several more, and a branch that rounding decides runs the script again for each other path.
- A step's work has a new field, and there is a new refusal, both within version 3 of the protocol.

## What remains

The perturbed runs alone still decide [where no range reaches](../docs/accuracy.md#what-it-can-miss). `KnownRoundingMissesTest` has scripts for those places, which are expected to fail, and [`0862`](0862-what-the-check-can-still-miss.md) says why each stays.

The older signs of luck (`RowProbe`, `NearTies`, `Trajectory`) are needless outside these places, but not inside them, so they stay.

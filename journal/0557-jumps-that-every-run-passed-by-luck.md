# Rounding decided a jump, a pole or a clamp, and every run agreed by luck (R7)

**How it showed.** Of 1,500 short scripts that give a value which is zero but for rounding to `sign`, `d / d`, `max(d * 1e16, 0.5)` and the like, 51 were returned and wrong. So were the fuzzer's
seeds 4022570, 3675443, 4037595, 4022286 and 3639787.

**Cause.** A perturbed run is a sample. It moves a value across zero but seldom onto it, an even use hides the sign, a clamp hides noise that is one-sided, and some results need two roundings at once. More runs do not end that.

**Fix.** A result is replayed with [ranges](../docs/accuracy.md#ranges), at the centre and in the rows, and refused if a kink decides it. Three choices were not obvious.

- **The replay comes last, and is no planned run.** It is fed the script's own aggregates as they were written, so no rewrite needs to know of ranges.
- **An aggregate's full range is measured by the perturbed runs,** since [no site may tell a width](0770-a-check-of-ranges-tells-one-bit.md). They are sound where a recipe is nearly linear, and the sites confirm that it is.
- **Ranges also acquit.** With refusals alone, 2.3% of the fuzzer's stable scripts were refused. A refused result is now returned if the sites confirm narrow full ranges that prove it.

The fuzzer's test allows 2% of its stable scripts to be refused, and 63 of 3,234 from seed 4,000 now are, which is 1.95%. Most of the proofs that fail do so because each claim must be some ten times wider than those it rests on.

**Tests.** `RangeArithmeticTest`, `RangesTest`, `RangeConsumerTest` and `test_ties.py`, whose generator is `python3 -m verification.differential ties`.

**Cost.** One more run at the centre, with about five times the arithmetic, and a job holds its aggregates until it ends, up to 32 MiB. A job that gives rounded rows to a jump, or outside a loop to a curved
function, takes one more round trip, in which the sites send those aggregates again and make a pass that is not vectorized. A refusal may take up to seven more.
A step's work has a new field, and there is a new refusal, both within version 3 of the protocol.

## What must be mended before this lands

These older tests of the driver fail with the ranges. None has been changed.

| Tests | Why | What to do |
|---|---|---|
| `CloseCallsTest`: `aLoopThatMightHaveGoneOnIsRefused`, `aLoopThatMightHaveStoppedSoonerIsRefused` | Their script rests on a sum that is exact, which they count on the check not knowing. By reading, the proof now finds that out and rightly returns the result | Give them a tolerance or a script that no proof reaches, so that they still test close calls |
| `CancellationTest.aValueLessItselfIsZero`; `LuckyAgreementTest`: `whatRoundingCannotPickIsReturned`, `rowsThatTieWithTheVeryMeanThatFilledThemAreReturned`; `RowRoundingTest.whatEveryEngineAgreesOnIsReturned`; `TiedScoresTest.aScoreThatIsExactOrDoesNotTieIsReturned`; `UnlikelyTiesTest.whatNoOrderCouldChangeIsReturned` | Stable scripts are refused: `s - min(s)`, `sum(v < max(v))`, `order(rbind(b, b))`, and `z - m` where `m` filled `z`. Only whole matrices are known to be one value, not cells | In `CellRanges.binary`, `SumRanges` and `RangeRules.order`, two cells with the same value and the same ends could count as one value. In the rows an extreme has other ends than the row that it came from, so it needs its recipe compared |
| `TiedScoresTest.lookingForTiesCostsNoRoundTrip`, `UnlikelyTiesTest.lookingForThemCostsNoRoundTrip` | The check of ranges takes one more round trip | Accept that and change the counts, or send the checks with the last round |

## Where to go on

The perturbed runs alone still decide in these places. The first two have tests in `test_ties.py` that are expected to fail.

1. **A branch inside a loop.** `RangeTracker.decides` lets it pass, since a test for convergence is meant to be close. It could judge those whose condition rests on nothing that the loop carries (`Track.restsOnLoop`).
2. **Rows in a loop's later turns, and curved functions in any turn** (`MeasuredRanges.mayTrust`). A check in every turn would make a descent many times slower until `RangedRecipe` is vectorized. And a bisection ends
   on a tie by design, so the last turns need a rule of their own.
3. **An aggregate of values that a loop carries** is given 2^-44 of itself, since the runs may have drifted apart. So a gradient that is all rounding does not look it. The sites' magnitudes (`Total`) would do better.
4. **A recipe over two groups of sites** is not checked (`PlannedRun.asWritten`). Those that `SeparateSites` can split need only a check for each piece.
5. **A size or a parameter** that is made of a rounded value is judged only at zero and at whole numbers. The length of `seq(0, x, 0.25)` is not.
6. **A sum of stored fractions that comes out whole at every site,** such as 0.1 in 400 rows, is moved by no run, and so is taken for exact. A check of full ranges with no allowance would tell.
7. **Beyond the [limits](../docs/limits.md)** the replay ends, and says nothing.

The older signs of luck (`RowProbe`, `NearTies`, `Trajectory`) are needless outside these places, but not inside them, so they stay.

# K12: printed numbers and small counts

Component: accuracy. Status: superseded by [5503](5503-K12-printing-only-checked-digits.md).

**Found by** a model's reading of the accuracy check ([2712](2712-K12-printed-text-and-small-cells.md)). It is mended in part.

**How it showed.** Nothing that a script printed was compared with anything. So `print(sum(score > 0.7))` gave whatever rounding made of the rows on the threshold,
and a script that printed the coefficients of a nearly singular fit got far fewer than nine right digits, where writing them is refused. The same count passed in a cell beside a total of 4e13.

**Fix.** `SingleNumbers` compares the script's own run with its ordinary perturbed runs, which had been computing their own printed text all along. It reads the numbers back
from the text, so a format's digits are what counts, and no value is kept for it.

| A perturbed run has | The job is refused |
|---|---|
| Another whole number or truth value in a printed line | always |
| Another whole number in an output's cell | at the default tolerance, or a tighter one |
| Other digits in a printed line | if the script writes nothing, since the text is then its result |

Amplified runs, ranges and the margin of 30 are not used, so a refusal rests on a run with errors of their real size. Three things are left alone, since ordinary scripts have them:
a difference under the tolerance itself, a number without digits that is within 2^16 last places of the largest aggregate, and a line that rests on an iteration.

**Measured,** on 40 books of 1,200 rows each. Ten scripts that rounding decides were refused on all. Twelve ordinary ones were refused on none: they print residuals and gradients in dollars,
an exact fit, a condition number, and the progress of conjugate gradient and of Newton's method, or write a zero coefficient. `print(d > 0)` of a rounded zero was refused on only 35.

**What failed.**

- At first `print(sum(halves > mean(halves)))` was refused on all 40, though its sum is exact. Only the proof tells such a sum from one that came out whole. It now clears a printed line whose values it finds exact.
- The variance of numbers near 1e7, by the textbook formula, has two digits and was refused on only 4 books. By its size and its drift it is a residual. Nothing but the analyst's intent tells the two apart.

**Considered, and not built.** Printing only the digits that the runs share would show an unconverged gradient as zero. A printed value that a loop has iterated on may be chaos, but is far more often
a last gradient or a count of turns, which differ between correct engines. Judging each fraction in an output by its own size would refuse every zero coefficient.

**Cost.** A script that prints a count at a tie now fails, though its outputs are stable. So does one that only prints, and shows more digits than it has. No run or round trip is added to a job that completes, unless it needs the proof.

**Tests.** `SingleNumbersTest`, and `UnfollowedTiesTest.aPrintedValueThatRoundingDecidesIsRefused`. `soIsOneThatALoopHasIteratedOn` and `aSmallCellThatIsOnlyRoundingIsRefused` there are expected to fail.

**An independent model-run attempt** found three holes, with a tie that was made on purpose. Beside any output, a count that is shown without a point, as `nrow` is, passes for a rounded fraction.
A job's largest sum sets what may be a residual, so beside 1.4e18 two counts may be 4,096 apart. And a table that a loop fills counts as iterated. None is mended.

# Luck that the perturbed runs shared

Component: accuracy. Status: current.

**Problem.** The differential fuzzer still got about one wrong answer in 8,000 scripts (`0201`), and two of them were among the seeds that CI runs. They had been
put down to unlucky draws. To see whether that was so, 160,000 scripts were run at `c1c2be7a`, and all 20 wrong ones were shrunk and traced.

Few were luck in the size of a draw. In most, no draw could have moved the result, or a draw had only two or three outcomes.

| Cause | Example | Now |
|---|---|---|
| Noise moves a value across another, but not onto it. This was half of them | `x == mean(x)` of a constant column | One run takes nearly equal row values for equal (`NearTies`) |
| Other weights shift every row alike, and centring takes that off | `var(X %*% w)` on a large offset | Each row's result gets an error too |
| A steep function's argument has two possible values | `asin(cor(x))`, `cos` of a large sum | The result goes part of the way to its neighbour's |
| Sizes were found from squares, which overflow beyond 1e154 | `eigen` of a subnormal matrix | Sizes without squares, and a last place for subnormal numbers |
| Partial sums overflow in one order only | a product near 1e308, then `replace` of NaN | Weights are halved, and the result doubled |
| A table does not know how the rows would have been rounded | `t(x) %*% (y - mean(y))` with `x` near 1e9 | Its cells are disturbed by the size of a row's terms |
| A library function's aggregates share a line, and only the first was watched | `1 / cov(constant, y)` | They are told apart by their recipes |
| A clamp at zero hides a value that is a product of two roundings, and so has one sign in mirrored runs | `max(cov(constant, y), 0)` | Its sign is judged as a comparison's is |
| A sum of fractions comes out whole | `sum(v - mean(v))` for `v` within an ulp of one | It is doubted, and the thorough check decides |

The fresh campaigns also found three stable scripts that a rewrite got wrong, by 6% to 200%: a merged weight underflowed (`0340`). The rewrite was the same
through the 700,000 scripts of `0201`, whose wrong answers were not all traced.

## Options

- **Interval arithmetic** would be a proof for short scripts, and end the luck. It needs a second implementation of every row operator, at the sites, and was not built.
- **Eight runs for every short script** would cut two-way luck 64 times. It does nothing where no draw moves the result, which was most of the above, and CG and PCA would pay for it.
- **Amplified runs wherever the drift is large.** Built, and taken back: an error of 256 units in a mean is one of 65,536 in a variance, so `var` of timestamps was refused.
  Two more ordinary runs are drawn instead. An amplified pair is added only where an aggregate is nothing but rounding.

## Wrong guesses

- **Taking every whole sum of fractions for rounded** refused the variance of any saturated column, such as `sigmoid(x * 1e-170)`. Together with a slip that took infinite
  sums for whole ones, it raised the needless refusals from 1.0% to 1.6%. Hence the doubt.
- **A last place for every subnormal sum** refused plain sums, which are exact there. Only products and solvers have it.
- **Doubling the weights** in one run of a pair made sentinels of 1e308 overflow that no engine would.
- **Leaving nearly whole values out of a run's waypoints** kept two runs aligned. But a loop that settled on 1 then seemed to have died away, so that its chaotic start went
  unnoticed. `LuckyAgreementTest` caught it: 9 of 20 such jobs were returned.
- `Inf` was at first nearly equal to `-Inf`. The fuzzer did not notice, but SystemDS's `glm` was refused.

## Campaigns

Every campaign of scripts is listed, each on fresh seeds but the first. Those before a rebase have no hash.

| Engine | First seed | Run | Wrong | Stable ones refused |
|---|---|---|---|---|
| `c1c2be7a` | 2,200,000 | 160,000 | 20 | 0.85% |
| Ties, steep functions, range | 2,600,000 | 120,000 | 9 | 1.00% |
| and tables, whole sums | 3,000,000 | 120,000 | 3 | 1.64% |
| and the doubt | 3,200,000 | 90,000, and two machines lost | 7, and 1 on a lost one | 0.95% |
| and library functions | 3,400,000 | 90,000 | 1 | 1.01% |
| `62b0eea6` | 3,600,000 | 102,000 begun; the tally was lost | at least 3 | |

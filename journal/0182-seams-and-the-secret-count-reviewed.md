# Seams, moved weights and the secret count, reviewed

Component: disclosure. Status: superseded in part by [0281](0281-a-proof-in-place-of-probes.md).

*Superseded in part by [0281](0281-a-proof-in-place-of-probes.md): continuity is now proved, and not probed.*

**Problem.** The secret count (`0154`), the cuts (`0155`), seams and signed labels (`0162`) and moved weights (`0163`) had been
read only by their authors. This reader wrote none of them, and held them against the rules of `0004`.

## Found

The first four were each shown by a test that failed.

| Fault | Seen | Fix |
|---|---|---|
| A seam's gap had an absolute allowance, of 16 steps of the threshold | `ifelse(z > c, z * 1e-40, z * 1e-20)` summed all rows but three | the gap must also be under 2^-20 of how far the function moves nearby |
| The rest of the allowance grew with the value | so did `ifelse(x > c, 1e8, 1e8 + x)`, less its known offset | the same |
| `MoveWeights` took an infinite weight out of a score | with `c = 1 / months`, `sum(tanh((X * c) %*% w))` returned -25.2. Pooled it is NaN | a weight with a pole in its recipe stays inside that product (`Poles`) |
| A host kept its cuts by dataset | a range that ended 20 rows from another was admitted under a second dataset with the same keys, whose fragments may read the first | cuts are kept by the keys' digest |
| `explain` left out the count | 2.1 MB explained and 4.2 MB sent, for two flags against one on 26,000 rows | it also gives an upper bound (`CountBound`), there 26.7 MB |
| `LeanSums` still looked for seams, and ignored them | dead since `9a5d31d` | removed. So the twins do test ties at seams |

**Options for seams.** Pieces could be made to meet exactly. That is the one test that no scale can fool, but it refuses the
published normal distribution, and so a probit. It was not built. The fix does refuse one honest spelling again, when few rows
lie beyond the cut: `ifelse(z > 30, 1, sigmoid(z))`, whose jump is large beside what is left of the rise.

**Options for weights.** Adding `0 * c` would turn the score into NaN. That is wrong where all of a row's terms have one sign.
The fix costs the stacked scan only where a weight that divides, or takes a logarithm or an exponential, is inside a score.

**The bound is loose.** It takes 18 sets for every column, since any might be a code. For 300 dense columns it is 82 GB beside
10.9 GB, and nothing is sent. Only the sites know which columns are dense. So it is shown apart, and enters no plan's price.

## Read, and found sound

| Part | Why it holds |
|---|---|
| The comparison | the carry and Beaver's product are the textbook ones. Each round takes its own part of the triples. Counts that pad a word are zero, and pass |
| The check of the dealer | the challenges come from the sites' pad. An error in a count's low bits would have to match a coefficient of 48 bits, and one in a triple 40 challenges |
| No mask twice | a ticket is in the key of every stream of the supplies, and is spent before the first masked byte. A restart forgets it, which costs only an order |
| Logged and opted in | every message of a count goes through `Conversation.record`, which reads the policy again and logs first |
| `Conjuncts` | it splits only tests that are 0 or 1, and the sites judge the parts themselves |
| A signed label | every row of a category contributes to its cell, and rules 3 to 5 are applied to those terms. The sums over its defaults take a subtraction. A computed `y - 0.5` was never looked through |

## Left

- A clip takes a row that the script made NaN to its constant piece. `max` does the same to a row made infinite, and always
  passed. Both are kept in `SeamsTest`.
- `Seams` reads no row. A script that scales its subject so that the probes fall far outside the data can still pass a jump of
  2^-26 of the value. That is a comparison added to a column, which `0018` concedes.
- *Since closed.* A weight could also be infinite as stored, or by overflow. Checking only its stored columns was a wrong guess: `months ^ 700`
  still gave a number where a pooled run gives NaN. The sites now confirm that the moved weight itself is finite (`InfiniteWeightsTest`), or the
  script starts again as written. One that changes with the model is asked about in each iteration, which was not timed.
- A count's refusal is a bit, and a forger can add known rows to an overlap until it passes. The size of an order tells how many
  values some columns take. Both come from reading, and are the refusals of `docs/security.md` in another form.
- Cuts are still forgotten in a restart.

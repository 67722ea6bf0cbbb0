# A residual around an X'X that stays at the sites

Component: planner. Status: current.

**Problem.** `KeepGramAtSites` knew only `t(X) %*% (w * (X %*% p))`. A loop on `t(X) %*% (X %*% w - y)`, on a sum of squared
residuals or on a carried residual made a pass in each iteration wherever the gate withheld a cell of X'X. Forcing `sites` did
the same, without a word. We knew from counting passes (`0055`).

**Options.**
- Teach the pattern a subtracted term. It would miss the next spelling. Not built.
- Let a site keep the table of `cbind(X, y)`. Each target would need an X'X of its own. Not built.
- Use the algebra that the central rewrite has. It already cuts an aggregate into blocks, one for each pair of atoms. A block
  of a dataset with itself becomes a product with the kept table. Every other block must have a small table, such as X'y,
  which goes to the centre once. **Chosen** (`Bilinear.split`, `SplitAtSites`).

If a site refuses a part, or a sum of squares cancels more than five digits, the aggregate goes to the sites as it was
written. That call site is not split again, so the failure costs one round trip.

**A force that cannot apply says so**, in the plan's `warnings`, in its text, and in `larkspur run`. Refusing the job was
the first idea. But the accuracy suites force each plan on random scripts, and a rehearsal may end before the loop.

**Three faults in the prices**, found while looking for a setting in which `sites` should win.
- *The link's rate was never measured.* Every plan assumed 1 Gbps, so on a slow link nothing spoke against fetching the table.
  It is now the coordinator's setting `wan_mbit`. A probe was considered and not built. It must be large to be timed, so
  it would load a slow link, and a busy coordinator would take a fast link for a slow one just when a burst is planned.
- *Twins were free.* A twin of a kept product was asked of every site, and `0055` saw 2.4 times the bytes. It is now sampled
  like any other product, and traffic that rests on broadcast values is charged 1.5 times.
- *A round trip cost only its latency.* In `0055`, 300 iterations over 20 columns on a 1 ms link took 12 to 18 ms each. A trip
  is now charged 10 ms more. The site's second lap, which chooses the witnesses (`0026`), is charged too.

**Left.** The planner cannot know that a cell will be withheld. Where it chooses `centre` and one is, the table has
crossed the link for nothing. (On a thin link a scout now goes first: `0160`.)

# A second reader of the masked product and the planner

Component: joins. Status: record.

**Problem.** Each was written by one person and read by no other. Both can fail silently.

**Method.** The code was read as a hostile dealer, a curious peer and a careless analyst would. Each fault below was shown
by an experiment before it was fixed, unless it says otherwise. No cluster was run.

## The masked product

**The two readings of a row could differ.** The host reads its operand twice: to send Z + S, and to multiply X + R. The
vector `exp` and `log` give other last bits once they have been compiled: 191 and 5 of 4,096 values changed. With Z' for
Z in one pass, R'(Z' - Z) is left in the sum. Only 1 such cell in 64 passes the range check, so the job would nearly
always have failed with `INTERNAL`. But the dealer knows R, and could have found the rows that differed. With a repeated
seed it was also one mask on two values.

Since `42761c0` the cursor uses the scalar functions. With the vector ones, `RowCursorTest` failed in its 30th pass. A
side that holds a product is now refused too, since its lanes are added in no fixed order. The planner never sent one.

**A joined model that is not finite failed with `INTERNAL`.** A NaN coefficient looked like a withheld cell, and the
planner tried to patch a block that no one site holds. It is now `NUMERICALLY_UNSTABLE`.

**Left open,** and stated in `docs/partners.md`. These come from reading, and were not run. (All are
since closed: `0102` and `0154`. The fixes were read again in `0153`.)
- A certificate judges the operand that it is given. A forged `(x + 1)'(z + 1)` is dense, and gives away `x'z` for sparse
  columns. The local gate looks through a shift, but not through `abs(x + 1)`, so this opens no new kind of attack.
- With a filter at each site, neither can tell how few of its rows the other's filter leaves out.
- A build runs in the name of the job that began it. If that analyst is shut out meanwhile, the jobs that wait fail too.
- Anyone who can reach a partner's port can fill its 128 places for handshakes. That stops builds and nothing else.

**Read, and found sound.**

| Question | Why it holds |
|---|---|
| Masks across tries, data and versions | Each stamp has a new dealer. The key covers the site, version, operand and range, and a version's name follows from its content |
| What the dealer sees | Shares are padded with both sites' randomness. Pivots and scales are judged as if the squares left |
| Opt-in under a hostile coordinator | The policy is read before every message. Addresses are the site's own, and the peer's name and role are in its certificate |
| Unlogged bytes | `PeerLine` writes only a `Logged`. The TLS handshake is the one exception |
| Alignment | The caller must use all its rows, and the host digests the very range that it reads |
| Range | Norms are under 2^60, so no product wraps. A column that is not finite is refused before a block moves |
| Certificates | The bound on the mass beyond the two largest terms was derived again |
| Restarts and publications | Both shares are of one try and of the pinned versions. A product is named by both versions, and is in the ledger before a job gets it, unless that write fails |

## The planner and the driver

Each has a case in `DriverTest`. The first five were fixed in `10411df`, and the last two in `b7599d2`.

| Fault | Seen | Fix |
|---|---|---|
| The table of ones with ones was shared by datasets of different lengths | a returned result with a relative error of 2.2 | a table that reads no dataset is named by its base |
| `(end - start) / 60` on columns near 1e9 was taken from the columns' sums, alike in every twin | a returned result that was 6.4e-8 off | two plain columns are added in the rows |
| `is.nan(X * m)` skipped the rows outside the mask | a returned result that was 0.5 off | a filter does not pass through a test |
| A joined model that is not finite | `INTERNAL` | above |
| A long recipe of wide products, each step of which was remembered | `explain` filled a 4 GB heap | `RowMemo` counts cells, and rules give up when it is full |
| One linear form could have 10^8 coefficients | 6.5 s for one `explain`, and now 0.2 s | at most 2^22 |
| n masks took n^2 of memory | from reading | 32 become filters, and the rest stay weights |

**Wrong guesses.** The first two did not show with lone sums, which never go to the centre. They needed a matrix. Making
every sum of columns an atom was dropped unbuilt: coordinate descent would then need a new table in each step.

**Left open.**
- `t(X * m) %*% r` skips a NaN outside the mask, where a pooled run gives NaN. To refuse it, the planner would have to know
  which columns have gaps. `docs/language.md` said "always", and now tells the truth. (Since closed: `0096`.)
- A difference of a lender's and a partner's large columns can only come from their sums, so it may still lose digits
  unseen. So may one of columns that were scaled first. (Since closed: a twin now disturbs the coefficients too.)
- `SeparateSites` remembers an owner for each column of each step, with no bound but the language's limits. (Since
  closed: past eight million the script gets `LIMIT_EXCEEDED`.)

No fault was found in the swapped and mirrored blocks, the moving of pivots, the replays of kept values, or the twins'
samples. A sample's trust is kept by call site, so a function that is called for two cohorts in turn mixes their records.
(That did give a wrong answer, and is closed: `0098`.)

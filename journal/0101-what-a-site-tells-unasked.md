# What a site tells unasked

Component: disclosure. Status: current.

**Problem.** A site announced the row count of a dataset with 20 rows, which breaks rule 3. It also answered
`sum(X[, 1] > 100)` on those rows, since a zero has no contributors. And it announced the columns, count and mean key of
datasets that its policy lets nobody read.

| Option | Verdict |
|---|---|
| Refuse to publish a small dataset | the site could not start, and a threshold can be raised after publishing |
| Leave it out of the announcement | jobs would run on the other sites alone, and return a wrong answer |
| Announce a rounded count | `nrow` and every mean would be wrong |
| Announce the name and a refusal code | **chosen**; the only one that was built |

`Prospectus` applies the policy of the moment to a version, and is announced again whenever it changes. The coordinator's
catalog has no map for a dataset that any site withholds, so `read` fails at compile time, with its line. The site does
not rely on that: it refuses every step that reads the dataset, or that belongs to an attempt which has read it. That last
part closes a small hole. A recalled value names no dataset, so it could be summed after its dataset had been shut.

**A duplicate key** used to stop the site from starting, where a job should fail with `KEY_MISMATCH`. Such a dataset is now
withheld in the same way. A later version with one is still refused, so the good version goes on serving.

**Read, and left as it is.**

| What leaves | Why |
|---|---|
| A version's name | keyed with the site's own secret. It tells only that something changed |
| Row counts of two versions | they may differ by one where 50 other rows changed too. The federation map needs them exact |
| A small lender's count, as a partner's less the other lenders' | no single site sends it, and none can prevent it (`0155`) |
| Heartbeats | rates, riders, and memory in whole percent of the budget |
| `/health` and `/metrics` | for the site's operator. Bytes and passes follow the sizes of cohorts, and hold no value |

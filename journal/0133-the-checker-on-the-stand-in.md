# The checker on the stand-in

**Problem.** The checker had never run on more than 210,000 rows. Its sites read CSV, and NumPy kept a copy. By the sizes at
21,000 rows, the stand-in would take 21 GB of CSV, 9 GB of arrays and 9 GB of tables, on machines that have 24 GB. And
nothing in it touched workers, masked joins, witnesses or checkpoints.

| Option | Why not |
|---|---|
| The generator's Parquet, and its arrays | still three copies, and no way to write a later edition |
| Another seed for a later edition | the keys change with the seed |
| Single precision | it is no longer the stand-in |
| Write plain Parquet, and let NumPy map those very files | **chosen**: 100 lines, and one copy fewer |

The values of the first edition are the generator's, as before. At size `small` the partners now hold only the borrowers of the lenders
who take part, so that their columns can be joined. On the stand-in the lender who publishes has 4% of the rows and not 16%,
since a site keeps a copy of each publication. Random faults are drawn before the first strikes, in the same order as before, so
that only the sites which will need an old disk are backed up.

**New claims.** Four scenarios were written from the documents: `workers-lost`, `joins`, `coordinator-restored` and
`long-chain`. Any scenario can also run with workers or with masked joins. No node's output may hold an `OutOfMemoryError`.

**What was wrong in the checker.** The first run of `long-chain` failed `carries-on` and `one-attempt`: it allowed two stages, and
the site took four. `0109` promises a stage for each 2 MiB of recipe. The log showed two fragments in every step, the script's and its
twin's, and only one had been counted. The allowance is now worked out from both, and has no slack.

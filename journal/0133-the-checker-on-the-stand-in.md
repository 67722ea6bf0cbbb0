# The checker on the stand-in

Component: testing. Status: record.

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
twin's, and only one had been counted. The allowance is now worked out from both, and has no slack. A second reader found that weaker, and it was undone (`0145`).

**Eight cores are not thirty-two.** The first nine runs at size `stand-in` were given up. An iteration took 3.3 s, short jobs came faster
than they ended, and the spill of their vectors filled most of the disks. One failed for that, and the others were stopped. `stand-in-slowly` has
fewer arrivals and more patience, and `0080` rightly calls it a lighter test. A part of the source files went to a second disk. NumPy's
answers to the burst were worked out beforehand, by the checker's own code, on other machines.

**What it found in the engine**, all on sites with workers:

1. *Wrong answers.* A worker checked a block and then scanned the file. Cells that rotted in between were used, and lived on in kept vectors.
   Both runs on the stand-in showed it, with 5 and 17 results off by up to 6.4e-7. One at 210,000 rows had not, and the unit test rotted a block only
   between laps. A check after the scan would come too late for the kept vectors, and another thread may have mended the block by then.
   So each thread now scans its own copy, and checks that. Its test failed without it, and `0c73231` later replaced both. Tables over 8 GiB had the same gap (`0106`).
2. *Nine replays for four faults.* Kept vectors were lost each time that a shard moved, and after a restart the workers came back one by
   one. The check's bound was first widened, which a second reader found too weak (`0080`). The gateway now waits for its workers (`0112`).
3. *Workers that were not all ready after 120 s.* A worker's warm-up pauses while it has riders, which is the likely cause. That is from
   reading. The same seed passed once the gateway waited. It waits only 60 s, so a machine that is busy enough may show it again.
   `0169` reproduces it, and mends it.

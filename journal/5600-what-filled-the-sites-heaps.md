# What filled the sites' heaps, and how the policy is charged

Component: disclosure. Status: current.

**Problem.** On the tape under approvals, all 200 jobs of the burst failed, and four lenders logged `OutOfMemoryError` in the scan's allocations. Those were victims.

**Method.** The largest lender alone (100,800 rows, seed 61017), its usual heap of 725 MB, all 200 jobs, and five hyperthreads of a busy machine. Heap dumps were walked from the caches first
and then from the threads, so that each object counts for its holder.

| MB | Before, at 90 s | Policy charged, at 70 s | Tables charged too, at 160 s |
|---|---|---|---|
| The part rule's sets, on threads' stacks | 360 | under 2 | under 2 |
| Tables that only a waiting step still held | 13 | 106, uncharged | under 2, charged |
| The cache of tables | 21 | 102 | 102 |
| Live heap | 689 | 320 | 238 |
| Charged | 457 | 454 | 433 |

The last run left out the 32 jobs that carry a vector. Before, the collector was running all the time at 90 s, with five jobs done, and the run was stopped there. The first suspects were the caches of `PartCounts` and the derived tables. Both guesses were wrong.

Afterwards 166 of those 168 jobs completed in 700 s, on under two hyperthreads. The other two were descents that approvals step. The live heap was at most 402 MB, and the part rule took 4% of the CPU.

## Three causes

1. **`SummedSets` collected up to five sets for each cell of X'X,** tens of megabytes for a table of 300 columns. Each step had a thread of its own, so dozens did that at once.
   Without segments or batches nearly all those sets were then thrown away, since the gate has judged them.
2. **A step was not charged for its tables of moments,** on the ground that the cache had paid. But on the tape each job and each perturbed run has its own table, and the cache drops it while the step still waits.
   This showed only once the first cause was gone.
3. **Each approval remembered 16,384 kept values, for good.** That is about 4 MB for each approved script that carries a vector. It was found by reading, and was small in these dumps.

## What was built

- **Sets are counted as they come,** 2 MB at a time (`ThinSets`). In an undivided table only the cells that can sum a column by one test are visited, which are a row and a column for each test.
- **A check runs in a workspace that it has been granted** (`PolicyChecks`, `Workspace`): 8 MiB, then 40, then 112. It counts each growing structure before making it, and starts again with the next grant if that is too small.
  Reading rows needs over 8 MiB. So a step whose findings are known never waits behind another's reading, and no flag says which steps read.
- **Findings share one charged cache,** of 8 to 20 MiB, in place of eight maps for each table. `RaritySearch` uses the same grants, in place of a thread for each job.
- **A long recipe is evaluated on a part of a block at a time.** It could take 256 MB for one block.
- **Steps pay for their tables** on admission. Steps that ask for the same table pay once, from the first to the last, and get the same copy even if the table is built again.
- **What a kept value matches belongs to its attempt** (`ApprovedScript`), and goes when the value does.

The budget is unchanged. The two new floors of 8 MiB come out of the common memory, and so the cache of tables has 104 MiB, where it had 128.

## Options that were not taken

| Option | Why not |
|---|---|
| Charge the judgement to the step, on admission | About 2 MB for a wide design, held all through the pass. A gradient's step takes a quarter of one |
| One queue for all checks | One long reading would hold up every iteration of every job |
| A floor of its own for reading | The largest step would no longer fit beside full caches |
| Charge each step for its own copy of a table | On dense columns 120 jobs share 20 tables, and would have been charged 155 MB for 26 |

**What failed.** At first a reading check took one place in the builds' queue, like any analyst. Three of them then passed in each round of a hundred builds, and finished steps piled up behind them with their tables.
A check now moves forward by the number that wait behind it.

## What it costs, and what is left

- A table that is both cached and held is charged twice, so fewer jobs build theirs together. After 225 s of CPU the lender had made 162 passes, against 115 without that charge. The runs differed in load and in their jobs.
- One aggregate of over some 400,000 columns, in all its operations, is now refused under approvals. It would have taken the heap from other jobs.
- Some caches have fixed limits outside `WorkMemory`: `ComputedGrams` 32 MiB, `ScanStatistics` 24, `SampleRows` 12 and `SharedAggregates` 4. They cannot grow with the jobs, and held under 30 MB here.
- A bound on curvature, or a product with a stored table, holds that table while it waits for a pass of its own. If the cache drops it meanwhile, nobody pays. No dump showed more than a few such tables.

`PolicyMemoryTest` measures the live heap while the rule reads. The old rule held 96 MB uncharged for one X'X of 280 columns in a segment, and 40 MB for one long test.

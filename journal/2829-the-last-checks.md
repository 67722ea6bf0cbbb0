# The checks at 0c410ce0

Component: testing. Status: record.

These ran all at once on one overloaded machine. [Later ones](2841-the-checks-after-the-last-fixes.md) followed further fixes.

## The record against the promises

An independent model-run checker had judged `8ef57f86`: of 163 promises 80 held, 39 held in part, 6 were broken and 38 were not checked. Its five finds are M20, M21, T38, T39 and T50.
It allows three things that it did not at first: a cancelled job that cannot be repeated after a publication, and `backup` exiting 1 or 6.

Its 14 runs were repeated, among them 200 analysts on 17 sites under lost leaders. Twelve passed. None showed a loss or a wrong answer. The other two:

| Promise | What was seen | Reading |
|---|---|---|
| D91 | A job was accepted after two of three ledgers had been emptied | The logs show that the leader had kept its term, and refilled both up to their marks within 7 s. The check assumes that it has stepped down |
| D125 | One call said "there is no dataset" while policies were being edited | Probably M20's fix has a race: the site admits the dataset again between the catalog and the plan. Mended later, as M22 |
| D136 | One call raised `VersionUnavailable`, in a run with two publications | Explained later, as part of M22 |

It does not cover workers, sign-in, revocation, upgrades, large tables or most guards of privacy.

## The fuzzer

| Family | Seeds from | Engine | Wrong | Stable scripts refused |
|---|---|---|---|---|
| `scripts`, 5,000 | 7,100,000 | `8ef57f86` | 2 ([E20](2816-E20-a-cosine-beside-its-peak.md)) | 1.51% |
| `portfolios`, 5,000 | 7,200,000 | `8ef57f86` | 0 | no tally, since the shrinker failed on a list |
| `ties`, 1,000 | 7,300,000 | `8ef57f86` | 0 | 52% |
| `scripts`, 5,000 | 8,100,000 | `0c410ce0` | 0 | 1.86% |
| `scripts`, 5,000 | 8,200,000 | `0c410ce0` | 0 | 1.27% |

The last two together refuse 126 of 8,039, or 1.57%. The first of them alone is over the manual's 1.8%, by three scripts. Two scripts of `portfolios` failed because the fuzzer had declared a list as a matrix. It and its shrinker are mended, but were not run on that family again.

## The first cases

The run was stopped for lack of time after 172 of 195 cases. Those left are all of earlier bugs: some of H15 to H25, L1, L5, and tables P and S.
162 passed, and none showed its bug. Three gave no verdict, and passed when run again:

- E2's job was still running at its time limit.
- In G7's, a lone coordinator that had been killed did not serve within 60 s. Its log was not kept, so **that is unexplained.**
- In N16's, a site ended at its start and logged no error. **That is unexplained too.**

Seven cannot set themselves up: X10's and W5's lack `--allow-dropped-rows`, and [3500](3500-a-second-reading-of-loosened-tests.md) has those that tests have replaced.

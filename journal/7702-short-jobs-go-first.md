# Short jobs go first

Component: jobs. Status: current.

**Problem.** During a burst of 1,000 a mean waited 133 s to be accepted, since scripts were planned in the order of arrival. It could then wait for one of the 1,000 places,
and for a core at the coordinator, because a stretch of arithmetic counted as long by the clock.

| Option | Why not |
|---|---|
| Plan each script for 20 ms, and send it to the back if it needs more | The mean still waits for 1,000 such slices, and their work is lost |
| Preempt planning | 1,000 half-made plans would hold their memory |
| Cache explanations by script and arguments | No two of the burst's scripts are alike. For equal ones it only moves the rehearsal from acceptance to the run |
| Accept after the rehearsal, which is 38% of planning, and plan later | The plan is stored with the job, and `LongLoops` refuses by it. It needs a new entry in the ledger. Not tried |
| Start no long job while scripts wait to be planned | Running jobs take 52% of the leader meanwhile, but the sites would idle. Not tried |

**Change.** A script queues as if it had come later, by 250 times its cost and two minutes at most. Its cost is the least that its text has taken, or else a guess from its length. A cheap one may take one more thread.
A job whose plan has at most 8 round trips and 1 MiB may take one of 100 spare places. A stretch is long by its thread's processor time.

**What stays.** Accepting the whole burst costs what it did. A new leader does not know which of the jobs that it inherits are short.

**Result.** One run each, on four cores with two sites and a cold JVM. 200 of the burst's scripts were only explained, and from the third second means were run one after another.

| | Means | Their longest wait | The last script explained | The leader's CPU |
|---|---|---|---|---|
| Before | 1 | 7.8 s | 12.1 s | 43 s |
| After | 12 | 0.40 s | 14.0 s | 50 s |

The second run's CPU includes eleven more means, and both include compiling. The places and the cores were not measured. `bench --jobs 1000 --means` does that.

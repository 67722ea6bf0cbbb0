# Only the policy stops an analyst

Component: disclosure. Status: current.

Bug S1.

**How it showed.** Under the policy that the documents gave, `colSums(2^20 * age + min(1e9 * spikes, income))` carried 1,000 incomes, each as a sum's
remainder. The audit was clean, the log did not say what had run, and `doctor` spoke of "at least 50 rows behind every release".

**Cause.** The gate judges a cell's terms, and these are as many and as even as an honest sum's. Could another gate stop all such scripts, with exact answers?

- *One that looks at values.* The terms are those of `sum(x)` on a column of round amounts with one odd one, which must be answered. Looking for a lattice
  does not help: its step is any real, and the analyst can add any column whose sum is known.
- *One that looks at recipes.* `min`, `max`, `abs` and `exp(log(..))` spell the spike in endless ways, and each is in honest scripts. A list of bad recipes is never whole.
- *One that remembers.* Two sums that are each plainly honest can differ by a row. To see that for any functions of the rows, it must search all combinations of all
  past answers, and its refusals then tell of the rows themselves.

So the argument holds, with one exception: a list of *good* recipes works. That is an approval, and somebody must read each script for it.

**Fix.** The documented policy admits no script until its owner approves one. A site warns of `"*"` when it starts or its policy changes, as do `doctor` and, in
one line, `cluster up`. The log keeps each opened script with its arguments, and each answer names its policy. The audit reports both, and says that releases under `"*"`, or
in a log from before this, may hold rows. The text is in the log's own line, and not in a file beside it, so that the two copies, the chain and the archive cover it with no further sync.

**Tests.** `test_the_documented_policy_denies_every_attack_and_an_open_one_is_warned_of`; `ApprovalTest.theLogKeepsEachScriptAndSaysUnderWhichPolicyEachAggregateLeft`;
`AuditCommandTest.certifiesNoMoreThanThePolicyOfEachReleaseAllows`. What `"*"` still allows is `beyond/remainder.dml`, and a known issue.

**Cost.** Format: lines gain `policy`, about 25 bytes, and `opened` gains `script`, `args` and, once for each script and start, `script_text`. Older lines are read as before.
An owner must approve each script, those of the Python client too. Masked exchange still needs `"*"`.

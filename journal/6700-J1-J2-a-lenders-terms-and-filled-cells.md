# A lender's terms bind its range, and filled cells hide nobody

Component: joins. Status: current.

Both leaks were found in [5720](5720-a-check-of-linking-and-the-joined-logit.md).

## J2

**Problem.** A job on a linked dataset alone opens only at the partner. So `only(lender, partner)` gave the mean score of one lender's borrowers, to an analyst whom that lender did not admit.

| Option | |
|---|---|
| Open the job at its lenders too | The lender's own code decides, and logs it. But such jobs would then need every lender to be up, and a coordinator could leave the call out |
| The lender announces its terms, and the coordinator applies them | That is how a withdrawal works. It trusts the coordinator with what every other rule keeps from it |
| **The lender tells the partner, which applies them** | The lender already calls whenever its policy changes. The partner alone knows which ranges are in a snapshot |

The terms are not part of the publication, since a change of policy would then use up a kept version. They are a file for each lender under `mark_dir`. Without a sound file the range is in no job, until the lender calls.
They are checked as a job opens and before each reply.

Two older tests counted one lender's range alone under the default policy, to see that a withdrawal spares the other lender. That is this very leak, so that lender now sets `least_lenders` to 1 in them.

**Left.** A change that is made while the two sites cannot speak waits for their next call. A lender's `threshold` and `scripts` do not bind its range. If only one lender has a range, it counts as the whole pool.

## J1

The rows in which a stored column has a value are now a set in every product under approvals, and not only between linked sites. A column without gaps has the cohort's fingerprint, and adds no set.
Two such sets must also share none or enough, since the product of two columns less their fills is a sum over just those rows.

**Wrong guess.** I expected a test of two columns whose values meet in one row to fail without that last rule. Under the library it is refused anyway, so the rule is for other spellings of a fill, and no test has been seen to need it.

It costs a pair in the secret count for each flag that meets a column with gaps of its own. 360 flags and 40 such columns make 14,400 of the 16,384 (derived).

## A race in the test of a withdrawal

That test killed the lender and the leader as soon as it saw the refusal, and once found the range served again. The leader acts on an announcement at once, but writes it at its next tick, up to 250 ms later.
No order of writes closes the window, since a lender may as well die before it has announced anything. So the test now waits until the ledger has the withdrawal, and fails if it never does. The manual states the window.

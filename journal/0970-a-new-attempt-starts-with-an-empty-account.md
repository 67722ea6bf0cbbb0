# A new attempt starts with an empty account

Component: jobs. Status: current.

**Found** by reading the fix to H8 ([0578](0578-a-pinned-version-is-claimed.md)). A large job that lost its version in mid-run failed with
`LIMIT_EXCEEDED` in its second attempt, though either attempt alone had room.

**Cause.** A version used to be missed only before the script ran. Now it may be at any step, and the new attempt went on with the old one's
account of memory. That still counted the old replies and answers, and held on to the objects that it named them by.

**Fix.** The account is cleared between the attempts.

**Test.** `JobLimitsTest`.

**Cost.** Nothing.

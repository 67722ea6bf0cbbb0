# Values that other members can move

Component: disclosure. Status: current.

Bug S5.

**How it showed.** A site approved the incomes above the mean score. A rival published data that moved the mean past one of the site's borrowers, and read
that income from the difference.

**Cause.** An approval leaves open whatever depends on the data, and every member adds to that.

**Fix.** `Steering` follows the open values through the approval's grammar, loops included. A sum that is a polynomial of low degree in them follows from a
few fixed sums, so moving them shows those sums and no more. Anything else is a hazard: a list of comparisons would have missed a steep sigmoid, a clamp and a pole.
So is an open value that fills missing cells, since the gate allows that for a single cell.
`approve` names the hazards and writes nothing, unless it is given `--trust-members`. Where the consortium has one member it only warns.

The counts that confirm a rewrite are left out, or no fit could be approved. They are one more refusal that a member can provoke.

**Still open.** The gate does not judge the fixed sums one by one, and one of them may rest on the few rows that two groups share. Refusing every such polynomial would
refuse PCA and ridge regression, and so make the flag a habit. `test_a_member_cannot_read_the_row_that_two_groups_share` is expected to fail.

**Tests.** `ApproveCommandTest`, with 20 scripts that are refused and 6 that are not; `test_a_threshold_that_other_members_can_move_is_approved_only_knowingly`.

**Cost.** Logistic fits, imputing a mean and binning by quantiles need the flag, and with it the attack remains. Approvals that were written before are not checked.

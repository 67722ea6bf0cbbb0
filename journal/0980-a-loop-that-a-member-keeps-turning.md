# A loop that a member keeps turning

Component: disclosure. Status: current.

Bug S5, found again after [0605](0605-values-that-other-members-can-move.md).

**How it showed.** `approve` saw no hazard in `v = x; while (mean(v) > 500) { v = v - 100 }; sum(x * (v > 0))`. A member that moves the mean sets
the number of turns, and with it the threshold. Two runs then give the sum over one narrow band.

**Cause.** `Steering` followed only the values that an approval spells as `?`. Here every constant is the script's own. What is open is how often the
grammar's cycle is taken.

**Fix.** A value that lies on a cycle of steps is open, and so is whatever is made from it.

**Tests.** `ApproveCommandTest`: three such loops are refused. A loop of twelve turns passes, and so does one that only shifts the rows.

**Cost.** A fixed loop that changes the rows, and asks for a sum in each of more than 32 turns, also becomes a cycle. It needs `--trust-members` if it clamps or compares them.

**What is left.** A member can choose among the arms of a branch, or the exits of a short fixed loop. Those aggregates are all the script's own, so the owner can read them.

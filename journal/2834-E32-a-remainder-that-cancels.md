# E32: A remainder that cancels was returned

Component: accuracy. Status: current.

**Found by** an independent model-run test of answers.

**How it showed.** `(G[1, 1] + G[2, 2]) %% G[1, 2]` of two close columns completed up to 9e-4 off on 11 of 150 books, under an estimate of 2e-16. Written as a difference it was refused.

**Cause.** What is left of large operands is a few of their last places, and perturbed runs often land on the same few. Only a difference was put between its possible values.

**Fix.** So is a remainder of a rounded operand. That of a count stays exact. None of the finder's 300 jobs is wrong now.

**Test.** A further script in `NearlyEqualColumnsTest`, seen to fail first.

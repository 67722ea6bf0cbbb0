# Momentum that keeps swinging

Component: accuracy. Status: current.

**Problem.** A reading of [the stability test](0272-stability-without-a-second-run.md) found that it tries only curvatures that stay fixed. With momentum,
one that rises and falls can pump errors up. Such a loop passed the test, and its perturbed run was answered from the Gaussian prior. If the prior's
curvature swung too, the job was still refused: 30 first tries on dense columns gave no wrong answer. But on a 0/1 column that is set in 1% of the rows,
the prior's curvature hardly moves while the true one does.

Heavy-ball descent on two such columns, with momentum of 0.9 to 0.995 and mostly a cyclic step, was wrong in 25 of 29 loops that a simulation had
picked. The worst was off by 1.2e-4 and claimed 4e-13. The loops were stepped, so no surrogate was involved.

## Options

| Option | Verdict |
|---|---|
| Switch the curvature between its extremes, in step with the error | Not built. By hand, it rejects ordinary momentum of 0.9. |
| Take the perturbed run's Jacobian from the surrogate | Not built. A stepped loop has none. |
| **Fail a path whose coefficients travel several times their own range** | Chosen. The curvature can only swing if the path does. |

The limit came from 20,000 simulated loops on those columns, of which 4,131 multiply an error by more than 1e6:

| Crossings allowed | 1.5 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Greatest growth before the limit is reached | 6 | 23 | 2e3 | 1e5 | 7e6 |

A stepped loop gets 2, because growth that its perturbed run has missed is never made up, and the check's margin is 30. A predicted path is judged as a
whole, and gets 6: on generated loans, momentum of up to 0.9 reached 5.5, in coefficients that hardly move. Plain descent reached 3.0 in those, so travel
that moves the scores by less than 0.01 is free. All 29 loops are now refused.

## What remains

The limit is a measurement and no proof. A predicted loop that ends within six crossings may have amplified errors more than its perturbed run shows.
No swinging loop that was tried got that far, since none of their predictions was accepted.

A prediction's check is a sample too. In 274 loops that move a rare column's coefficient in a short phase, none was wrong, but the worst was off by
2.7e-10, and one that claimed 3.2e-11 was off by 1.4e-10.

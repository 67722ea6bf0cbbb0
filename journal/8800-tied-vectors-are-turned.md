# E50: tied vectors are turned

Component: accuracy. Status: current.

**Problem.** [7802](7802-E50-a-tie-of-zero-eigenvalues.md) found that `eigen` could return an eigenvector of two empty columns. The class is wider than that. A perturbed run keeps the zeros of its input,
so it cannot mix any two tied vectors that no cell joins: equal cells of a diagonal, two equal blocks, or the same under `svd`. It only orders them, and half the orders are the script's own.

| Option | |
|---|---|
| Couple two empty columns in the input, as 7802 proposed | One more detector. It misses equal cells and equal blocks |
| Disturb every zero of the input | An exact zero in a vector would become rounding, as in the loading of a constant column. Scripts that divide by it or test it would be refused |
| **Turn each pair of vectors whose values are within rounding** | Chosen. It states the fact itself: any basis of a tied space is right |

A perturbed run turns such a pair by 0.618 radians. "Within rounding" is the check's usual 64 last places, of the largest value.
What does not depend on the basis is unchanged: the other vectors, the projection on the tied space, and functions of the matrix. So a PCA with two constant columns still gives its leading components.

**Tests.** `LuckyAgreementTest` has six kinds of tie, on 200 tables each, of which 6 to 92 were returned before. It also has four scripts that must still be returned.

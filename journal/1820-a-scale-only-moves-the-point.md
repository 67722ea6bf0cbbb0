# An error in a column's scale only moves the point

Component: accuracy. Status: current.

**Problem.** Under two of four seeds, one of the burst's 80 descents was stepped: heavy ball near 0.9, on standardized columns. Rounding alone made its proof too wide. That one job read every table 300 times,
and took a third of a lender's time.

A deviation is known to about 2.5e-14. The proof took that for an error of each cell by itself, and so charged it in every turn, at the root of the trace. It was about two thirds of the allowance.

| Option | Verdict |
|---|---|
| Bound the slopes' changes by an operator norm, or by a threshold and λ, in place of a trace | No gain. In NumPy the ladder of traces widens the bound by 1.0 to 1.4 on `lending_club` and `credit_data`, and by 1.1 on the stand-in |
| Let errors of the scores add in squares, since they lie where the Hessian damps them | By hand it gains 17 times without momentum, where nothing is needed. With momentum the energy has no slack in that direction |
| **Take the scale for a change of variables** | Chosen |

With columns scaled by S, the gradient at w is S times the unscaled one at S w. So the sites have evaluated the exact gradient, times S, at a point whose gap is (S⁻¹ - 1) w. Gaps cost only their second differences,
and those add up to the length of the path, not to 300 times the coefficients over 1 - b.

| The proven bound, on 8,000 rows | Before | After |
|---|---|---|
| The stand-in, 330 columns, step 0.07, momentum 0.9 | 7.6e-10 | 4.3e-10 |
| `credit_data`, step 0.5, momentum 0.9 | 4.0e-10 | 2.7e-10 |

Those include what the guess and the skeleton spend of the room that is left.

**Centres and clamps.** Descents with momentum on the tape book and the `cleaned` mix were still stepped. With an intercept, an error in the means is a change of variables too, and is now charged the same way.
And a clamp had been given an absolute error for rows near a tie, which it does not have.

| The columns' absolute error, as a norm | Before | After | The bound now |
|---|---|---|---|
| Tape, logarithms, with an intercept | 6.1e-12 | 1.6e-13 | 2.8e-10 |
| The same, with gaps filled by means | 2.4e-11 | 1.3e-11 | 9.1e-10 |
| Filled, clipped and standardized, no intercept | 2.6e-12 | 3.7e-13 | 7.4e-10 |

The first two figures under "before" were taken without the intercept, which did not change them. Without an intercept the tape's descents with a high momentum stay stepped. They are truly sensitive to their means:
on 8,000 rows the perturbed runs drifted by 1e-11.

**Wrong guess.** That rare categories, with their trace of over a hundred, would spoil the proof under momentum. They spoil only the guess: on `lending_club` it takes 17 to 28 round trips, and with a step of 0.5 and a momentum of 0.9
it does not settle. The proof does fail on the stand-in at a momentum of 0.95, where the traces widen it 49,000 times and operator norms would not.

# Read a loop's rule from its errors

Component: accuracy. Status: current.

**Problem.** The proof holds for one recurrence, and analysts spell it in many ways: a velocity or two iterates, weight decay or a ridge, the step inside or outside the sum, a score carried in the rows.
A recognizer that is wrong once gives a false proof.

| Option | Why not |
|---|---|
| Match patterns in the syntax tree | Functions, branches and carried scores each multiply the patterns, and each pattern must be trusted |
| Fit the rule to the iterates' values | Values on the path say nothing of how an error beside it grows. A clamp that is never reached, or `1e9 * w - 1e9 * w`, fits perfectly |
| Interval arithmetic through the loop | It forgets that `w` and the gradient share an error, and grows by 1 + a in each iteration |
| **Carry each vector's error as a sum of scalar multiples of unknown vectors** | Chosen |

There is one unknown for each gradient's error, and one for each operation's rounding: about 2,400 for 300 iterations. Sums and multiples keep the form, and anything else loses it.
The momentum and the ridge are fitted to the first five points' multiples. **That fit is not trusted.** In each iteration the proof subtracts what the rule predicts from the point's real form, and charges the remainder as a defect.
Roundings, an inexact step, a wrong fit and a rule that changes at iteration 150 are all that one remainder.

The link is recognized by identities on the recipe (`ScoreTerm`), since sampling a link had missed kinks before. What the identities need of the rows, the sites confirm.

## The gaps

The first design accepted a path if each point was within 2^-40 of the one evaluated, and charged λ/4 times that gap in each iteration. At b = 0.9 and a step of 0.05 that is 1e-12 × 13 × 150, or 2e-9: over the tolerance.
So the proof follows the *evaluated* points instead. They miss the recurrence by the gaps' second differences, which are the step times the guess's error, and are known. No threshold is needed, and the guess may stop at 6e-11.

## Handing the radii on

A box around a ball is 18 times wider at 330 columns, which would lose most proofs with momentum. So a value keeps its ball through sums, multiples, slices and `cbind`, and only other operators use boxes.
An aggregate of the scores other than the loss first stands for anything, which will do if it is only printed. If it reaches an output, it is claimed to lie within half the tolerance, and the sites confirm that for the coefficients' box, as they do in any proof by ranges.
That serves counts. I expected it to serve smooth means of a few dozen columns, but at eight columns and four sites a mean probability passed and a Brier score did not. A `table` of predictions is stepped too, since made-up values fail its checks.
A Lipschitz bound through λ would serve the smooth ones, and is not built.

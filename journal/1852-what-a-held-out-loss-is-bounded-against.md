# What a held-out loss is bounded against

Component: accuracy. Status: current.

**Problem.** Seed 30700 of `textbook` takes `log(1 - p)` at scores beyond 16. It was 2.1e-9 from extended precision under a bound of 5e-10, and 7e-13 from NumPy ([1830](1830-a-second-search-for-wrong-answers.md)).
The family then accepted a loss within its bound of either.

**It is no wrong answer.** Promise 1 is about a centralized run in double precision, and such a run loses those digits when it rounds `p`. Counting them would only step the loop, which would lose them too.

**But the family had become looser than the claim.** The sites' ranges claim to hold every engine, and it tried only one. A last loss must now be within its bound of extended precision, or else of NumPy and of all six reordered engines.
The judge cannot see which of the two bounds a job used, so it still accepts either.

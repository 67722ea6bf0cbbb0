# WA17: score took a lender's column for the partner's

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** A model of the bureau's `income` was scored on the lender's own `income`, for a mean of 0.137 in place of 0.318.

**Cause.** A bare name was looked up in whichever dataset was given. By reading, `validate` and the other measures did the same.

**Fix.** A model keeps the datasets that its fit read. One of those cannot stand in for the main one. Refusing every other dataset was the simpler rule, but would end the scoring of new applicants.
For a model that was saved before, `score` refuses another dataset if the fit was across sites.

**Test.** `test_a_lenders_column_is_not_taken_for_the_partners_of_the_same_name`, in `test_estimates.py`.

**Cost.** None.

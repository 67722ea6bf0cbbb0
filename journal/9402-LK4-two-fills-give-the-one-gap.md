# LK4: Two fills gave the only borrower with a gap

Component: disclosure. Status: current.

**Found by:** an independent model-run test of what an ordinary analyst can read.

**How it showed.** A model was fitted while `debt` had no gaps, and so kept the mean as its fill. A month brought one gap. Its validation less a new PCA, which takes the certified fill, gave that borrower's income to the cent.
Setting `fills` in the schema, as the manual advised, did the same with one PCA before and one after.

**Cause.** Only `encoders.dml` held a fit to the certified fill. The site took any. And a schema was no part of a version, so a new fill was served at once.

**Fix.**

- `FewGaps` refuses a sum that mixes a column with others and fills its few gaps with any number but the site's. It also refuses a score whose bins leave those gaps out of the top one, which is the same leak for an old binned model.
- `FillRule` makes the rows with a gap count as changed when their fill changes. The version is then a rewrite, and it and each view wait for cover. With the very same rows there is no other version that could wait, so that publication is refused.

| Considered, and not built | Why not |
|---|---|
| Score an old model with the certified fill | The validation would be of another model than the saved one |
| Put the fills into a version's name, so that the same rows can wait | Every stored version with `fills` would get another name |
| Allow a change until the first fill has been used | More state that a site must never lose |

**A wrong guess.** The first version took the gaps to lie in the last of the lenders' common bins. They lie in their own lender's top bin, and another lender's values may go higher.
It would have refused such a model's exact measures, and where a cohort left a bin empty it gave the gaps two bins. That was found by reading, and has a test.

**Cost.** A model with a mean for its fill has only its blurred measures on a cohort in which some part has 1 to 49 gaps, such as one month. A warning says so. Lenders whose fills differ can agree on one only with their next rows, and a partner only when every linked range changes.

**Still open.** A fill that no schema names follows the first batch, so a rewrite can move it, also for a segment that the rewrite does not touch. An old model's bins of a ratio are not compared with the top bin. One try of the first, on a site in memory, was refused for the segment's few changes. Neither was tried on a cluster.

**Tests.** `LibraryBinsTest`: `theSiteItselfTakesNoOtherFillOfAFewGaps`, `norAModelsBinsThatLeaveThemOutOfTheTopOne`, `anotherFillIsNotServedOnTheSameRows` and `norInASegmentThatHasNoNewRows`. `test_gaps.py` has the warning.
`theSchemaGivesThemOne` now publishes its fill with new rows. The cases `old_model_fills_a_new_gap_otherwise` and `first_agreed_fill_gives_the_one_gap` pass.

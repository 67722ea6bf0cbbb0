# Weights reach everything that a fit learns

Component: library. Status: current.

Bug N7.

**Showed.** In a sample that was stratified by `Home` and weighted back, a logit on that column's own weights of evidence had the slope 2.97. It must be -1.
`sample_weight` went to the solver alone. Bins, weights of evidence, fills, clipping limits and `min_frequency` all counted rows.

**Rule.** A weight of 3 is three rows, and a weight of 0 is none. That is scikit-learn's meaning of `sample_weight`. Its `SimpleImputer` takes no weights, so a
pipeline there fills with the plain mean. We fill with the weighted one: here the fill is part of the estimator, and a row of weight 0 must not move it.
`class_weight` stays out. It cancels in a weight of evidence, and it describes the loss and not the population.

| Option | Verdict |
|---|---|
| Refuse `encoding="woe"` with weights | a stratified sample is the usual way to build a scorecard |
| Search the edges by weighted counts | a second partition of the same column, whose bins differ from the first one's by a few rows |
| Filter the cohort to the rows with a weight, and go on as before | refused where only a few rows weigh 0, and does nothing for other weights |
| Keep the partition of the rows, and sum the weights in unions of its bins | chosen |

**The sites still count rows.** A bin needs 50 rows of each class that weigh more than 0, which the probes check. A level whose rows all weigh 0 gets no bin,
like one that the fit never saw, and would otherwise make the design singular.

**What no probe shows** is that one or two rows outweigh the rest of a bin. Merging only the bin that was refused would give its sum away, as the difference of
its neighbour and the union. So all bins are asked for in one aggregate, and after a refusal they are merged to two thirds as many, as across sites.

**Cost.** A weighted median or limit needs the whole partition, since no count says where the share lies. Where lenders divide a swollen bin one by one, the pieces
are counted in rows and scaled to the bin's weight. That moves only an estimate within its bin.

**Tests.** The first three in `test_binning.py`, and `test_the_bureaus_weights_reach_the_weights_of_evidence`.

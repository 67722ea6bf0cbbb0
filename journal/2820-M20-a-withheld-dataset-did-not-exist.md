# M20: Python said that a withheld dataset does not exist

Component: library. Status: current.

**Found by** an independent model-run check of clients' records against the promises.

**How it showed.** One lender was too small, had left the dataset out of its policy, or had a typo there. Every summary and fit then raised `ValueError("there is no dataset 'X'")`, which named no lender and no remedy. With the typo, `publish` printed a parser's error without the file's name.

**Cause.** The catalog leaves such a dataset out, and its absence was believed.

**Fix.** For a name that the catalog lacks, the client has a script that reads it planned, which raises the site's refusal. `publish` names the policy.

**Set aside.** Listing withheld datasets in the catalog would tell every analyst names that a site has chosen not to offer.

**Not covered.** A withheld dataset that only a column names, as in `bureau.score`, was still reported as an unknown column, until [M22](4250-M22-a-dataset-that-came-or-went-during-a-call.md).

**Tests.** `test_withheld_datasets.py`.

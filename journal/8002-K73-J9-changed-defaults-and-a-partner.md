# The secret count knows a version's new loans, but not its other changes

Component: disclosure. Status: record.

**K73.** In [7950](7950-honest-work-after-the-new-rules.md) a bureau model's `validate` was refused after two months, as `FEW_SHARED_ROWS`, at the lender of 30,000 loans. We got the same.
The partner's sets are cut into a range's old and new rows, and each class of the label must share none or 50 with each. That lender had waited two months, and one of its new loans had defaulted meanwhile. The larger ones served monthly, and had none.
A lender's own rule is met by defaults that arrive, mature or leave. The secret count sees only those that arrive.

**J9** is the other side of that. If no new loan has defaulted, nothing counts the changed defaults with the partner's rows. With 201 matured flags, of whose borrowers the bureau knew one, two fits gave that person's score.

| Option, by reasoning only | Verdict |
|---|---|
| Leave a rewrite's few new defaults out of the class | a partner that finds one of those borrowers next month gives away that person, and it widens J9 |
| Waive the count if the partner knows half of the class | only likely to be safe, and the lender cannot tell whose publication changed the range |
| Count matured rows too | closes J9, but refuses most months: the largest lender has 47 |
| Count the arrived, the matured and the departed together | right. It needs the matured rows' positions, and the partner's values for departed rows, which neither site keeps |

Neither is mended. `test_joined_months.py` has both, marked as expected to fail.

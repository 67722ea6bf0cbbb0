# A product or ratio with a flag must be listed

Component: disclosure. Status: current.

**The problem.** A product such as `bad * income` selects rows and sums an amount over them. As a label it gives every fit a third factor. LK1, LK2 and LK3 each needed one, and so did three further attacks:
two fills of a column beside `income * card`, `income * late` less `income * later` among the defaults, and `income * bad` on a count and its square.

| Option | Why or why not |
|---|---|
| Leave it to [the rule of cells](9300-one-rule-for-cells.md) | It stops LK1 to LK3. It cannot stop two products whose cells are all large, and which differ by one row |
| Have every product and ratio listed | It would end `debt / income` under the default policy, which selects no rows |
| Have those listed in which a factor is a flag, or is 0 in most known rows | Chosen. The site reads that from the column's statistics, and denies the call as `SPARSE_FACTOR` |

**A wrong guess.** The first version took a flag to be 0 or 1. A term of 36 or 60 months served as well ([LK21](9311-LK21-two-values-are-a-flag.md)), so any two common values now count.

**Cost.** Owners must list `arrears / income` or `principal / term` under `derived`. Of the project's tests, three uses of `arrears / income` changed. The refusal tells one bit about a column at a site.
An owner who lists two such products still accepts their difference.

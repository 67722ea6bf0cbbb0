# A model's review, without a new guard

Component: library. Status: current.

**The problem.** At safe sites a second analyst was denied a saved model, a cut-off needed `evaluate`, monitoring needed a policy edit a month, and the AUC's bounds were wider than most gains between two models.

Figures are from one run on 204,000 drawn loans at three lenders, with the outcome declared, on a machine loaded far beyond its cores.

## Sharing

| Option | |
|---|---|
| A signed grant in the saved file | Stateless, but a file that was saved before the grant would not work, and coordinators share no signing key |
| A table of grants in the ledger | A new stored format, with its own backup, digest and expiry |
| **A job of the author's that reads nothing, found by its request id** | Chosen. It is replicated, backed up and listed as any job. The cost: a grant cannot be withdrawn |

The coordinator writes the author into the model's origin, which no analyst can write. A site admits the job only if it admits both, and logs the arguments as it always did.

## The AUC's bounds

They were ±1 / (2n + 2) for n harmonics of each class, and the smallest lender's events limited n to between 16 and 64. But the AUC is the events' mean rank among the non-events.
So only the non-events need harmonics, and the events two sums: of Vaaler's curve above that rank, and of the one below. With 256 harmonics the bounds are ±0.002, from ±0.008 here and ±0.03 beside a small lender.
It costs 80 sines and cosines a row, and two round trips. The KS keeps its bounds, and so does a score that needs masked products.

`compare` subtracts two such intervals. A paired standard error needs both models in one job, and a job's model is tied to its one list of columns, so that was not built.

## Cut-offs

They are the cumulative counts of a validation's finest bands, which are blurred, so nothing new is counted. The exposure is new: an exact sum by band would give the amount of the one row that two similar models part.
It is blurred by a power of two near twice the amounts' root mean square. That hides an ordinary loan, and not one that is many times larger.

The book gave 12 possible cut-offs, at steps of 0.005 up to 0.05, in 2 s.

## Monitoring

It is made of existing jobs, so that each figure has the meaning and the refusals that `psi` and `validate` have. Six segments of four columns took 42 jobs for the figures, and 11 s.

- **Bins that every month can count** would be the same in all lines, but one thin month would coarsen all, and next month would change the earlier lines. The baseline's edges are frozen instead, and a month may move one a little.
- **The client learns the segments from the catalog,** in which each site now announces its cut points.
- **A series ends after ten years.** One that ran to today, or to the data's last date, would change the segments each month, and with them all that is certified.
- **What failed:** with monthly segments and a lender of 22 defaults a month, every segment's default rate was NaN, the large ones too. That is the rule, since the others' total gives the thin one. Quarters passed.

## Everyday terms

- **A spline is several clips of one column,** between neighbouring certified edges. So the sites, the SQL and the saved format needed nothing new. It is piecewise linear. A cubic one would release third to sixth powers in each interval.
- **A product** is held to the rules of a ratio, for both factors.
- **An intercept for each lender was not built.** It states each lender's own default rate, which `least_lenders` exists to keep from a job, so it needs the owners' word and cannot come without a policy edit.

## Asking once

A site stops at its first objection, and a job at its first site. `check` could have had the policies announced and judged them in Python, which would be a second copy of the rules.
It sends each part of the call as a job of its own instead, side by side. A refusal already names all the sites that give it.

## Scoring at the site

The command pipes the stored rows to the Python client. A scorer in Java would be the fourth copy of the encoders, after DML, NumPy and SQL. The price is Python on the site's machine.

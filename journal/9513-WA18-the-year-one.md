# WA18: R's date 0001-01-01 was served as 2001-01-01

Component: import. Status: current.

**Found by** an independent model-run test. R writes that placeholder as `1-01-01`. The import advised `first_year`, and then read 200 gaps as dates, though the owner had listed the placeholder under `missing`.

**Cause.** A date whose day and month are equal needed no order. With a short year its first number may be the year.

**Fix.** A date of three short numbers always needs `dates`, and the message says what to do if the year comes first. A mark under `missing` also matches without its year's leading zeros.

**Tests.** Two in `CellsTest`.

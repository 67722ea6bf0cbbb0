# A loan book against the rewrites

Component: accuracy. Status: current.

**Problem.** [0340](0340-zeros-range-and-the-kept-product.md) mended what a reading of the rewrites had found, so they needed another. This one used data as a lender has it:
sentinels of 999999999 and -9999, dates as yyyymmdd, times in seconds and milliseconds, a lender in another currency, columns that one lender or one product lacks,
and skewed weights with zeros.

358 scripts ran on one cluster of three lenders, some with a partner, against NumPy in double and in extended precision. They removed sentinels by arithmetic, took
differences and remainders of times, imputed, raked, boosted, amortized, and cut scores into bins. Each ran under four plans, unless the first was refused for another reason than accuracy.

| Outcome | Scripts |
|---|---|
| Right under every plan that returned a result | 238 |
| `NUMERICALLY_UNSTABLE` under all four | 44 |
| `TOO_FEW_ROWS` or `CROSS_SITE_ROWS`, and so not judged | 76 |
| Wrong | 0 |

Of 13 more scripts on names and levels, four were wrong in one way. `X[, "home"] == X[, "past"]` compared the codes of two text columns whose levels
were listed in different orders, and counted 2,219 rows where 2,292 had the same text. A drafted schema takes each column's levels from its own values, so a grade at
origination and a current grade would differ like this as soon as one has a level that the other lacks. Such a comparison is now an error, as it already was in the Python client.

## Options

Neither loser was built.

- **Translate one column's codes into the other's.** That gives `==` its meaning, but not `<`, and `other` pools different rare values in each column.
- **Leave it, since every cell is a number.** NumPy on the codes agrees with the old result, but no analyst means that.

**Left as it is.** `ifelse` between two such columns, and a comparison of several columns at once, still work on the plain codes. A number such as 20200101
that is compared with `"2020-01-01"` is taken for days since 1970, because arithmetic on a true date also gives a plain number.

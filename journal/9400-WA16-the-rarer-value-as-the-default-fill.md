# WA16: The default fill was a column's rarer value

Component: library. Status: current.

**Found by:** an independent model-run test of the library. It is [C1](2201-C1-gaps-are-filled-with-the-maximum.md) again.

**How it showed.** One lender lacked a flag in nine rows, and another in a quarter of its rows. The flag was true in 88% of the rest. The default fit filled it with false, and its slope was -0.76 for -1.20. A term that was mostly 36 got 60.

**Cause.** `isTypical` accepts the certified fill if under 85% of the rows lie on one side of it. That had two faults.

1. A lender's few gaps share a bin with numbers, and in the common list the other lenders' many gaps follow them there. They were counted as rows that have the fill.
2. Of two values, the rarer passed whenever it had 15% of the rows.

**Fix.** The gaps that each lender will count are taken off their bin. And no fill is typical if another value has over 55% of the rows. The fit then asks for the median, and is refused by name if the sites take only the other value.

| Considered, and not built | Why not |
|---|---|
| Certify the commoner value | The upgrade would itself give each such column a second fill, which is [LK4](9402-LK4-two-fills-give-the-one-gap.md). A few gaps would also have to leave the top bin |
| A bare majority, and not 55% | A flag that is about even would be refused by chance |

**Cost.** A mostly true flag, or a number that mostly has the lower of two values, is refused by default if some lender has 1 to 49 gaps in it. `impute="fixed"` still takes it. Such a column costs a probe and a count for each lender.
A lender whose gaps are many in all and few in one batch cannot count them, so they are still taken for rows of their bin.

**Test.** `test_gaps.py`: `test_the_rarer_of_two_values_is_no_default_fill`. The case `certified_fill_is_the_rarer_value` now ends in the refusal.

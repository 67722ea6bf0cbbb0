# The sign of a broadcast zero (R7)

Component: accuracy. Status: current.

**How it showed.** With `d` zero but for rounding, `z = round(d - t); mean(p * (x / z > 0))` was returned. In another engine `z` is 0 and not -0, and the other rows count.
A reader of the accuracy check had pointed at the gap ([1251](1251-the-sign-of-a-zero-in-the-rows.md)), but no script had shown it.

**Cause.** The centre knew that rounding decides the zero's sign, and sent it to the sites as an exact value.

**Fix.** If such a zero reaches a divisor of its recipe with no sum on the way (`LooseZeros`), the check gives it a range to both sides of zero. The sites then find the pole as they find any other.

**Tests.** `LateTiesTest.theSignOfABroadcastZeroIsRefused` and `aBroadcastZeroWhoseSignDoesNotShowIsReturned`.

**Cost.** A script that divides by such a zero is refused even if a test in the rows discards the quotient. The protocol is unchanged.

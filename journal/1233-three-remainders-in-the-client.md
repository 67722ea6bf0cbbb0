# Three remainders in the client and the command

Component: library. Status: current.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| With the levels `1.1` and `1.10`, the number 1.1 was scored as the first, whichever its reader had seen | a level with the cell's own text was taken before the others were tried | an error that asks for text | `test_a_number_that_two_levels_would_give_is_refused_though_it_is_spelled_as_one` |
| After a fit had failed, `transforms_` described the one before | it did not ask whether the model is fitted | it asks | `test_a_fit_that_fails_leaves_nothing_of_the_last` |
| The argument 2^64 + 1 equalled 2^64 | what did not fit 64 bits was rounded before the interpreter could refuse it | the command and the client refuse it | `test_a_whole_argument_is_never_rounded`, and `PooledRunTest` |

The Python tests are in `test_odd_calls.py`. The HTTP interface still reads such a number as a double, since JavaScript writes doubles up to 1e21 with
all their digits.

**Cost.** Where two levels give one number, the cells must be given as text.

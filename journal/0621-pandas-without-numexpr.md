# The tests do not depend on whether numexpr is installed

Component: testing. Status: current.

Bug P1.

**Showed.** `test_a_scorecard_on_weights_of_evidence` failed with `unknown type object` wherever numexpr was installed, as Debian's pandas recommends.

**Cause.** The test took its reference columns from `DataFrame.eval`, which uses numexpr if it can, and numexpr cannot return a text column.

**Fix.** The test names pandas' own engine. What it asserts is unchanged.

**Test.** That test, with numexpr installed.

**Cost.** Nothing.

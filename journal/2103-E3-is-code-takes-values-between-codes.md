# E3: `is.code` was true between two neighbouring codes

Component: language. Status: current.

**Found by** an independent model-run test of the built-in functions.

**How it showed.** On terms in half years, `is.code(term, seq(1, 3))` counted 1,248 loans for 739. With the codes 0 and 1, any share passed for a flag.

**Cause.** A run of codes became `>= first & <= last`, and nothing made sure that the column was whole.

**Fix.** If some codes are neighbours, `floor(x) == x` is joined to the test. The library tests only flags and the codes of text, and says so with `whole = TRUE`, so the sites get the recipes that they know. `is.element` takes only text, and is unchanged.

**Cost.** Three more steps in a row. An approval of an own script that calls `is.code` with neighbouring codes must be drafted again.

**Test.** "is.code is false between two neighbouring codes" in `meanings.dml`.

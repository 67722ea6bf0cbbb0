# Arguments under the C locale

Component: operations. Status: current.

**Showed.** Under `LC_ALL=C`, or a locale that is not installed, as in many containers, the argument `city=Zürich` did not equal `"Zürich"`, and the
script took the other branch. An output of that name could not be saved. Also, a whole argument of 19 digits was rounded, where one of 16 is refused.

**Cause.** Java decodes arguments and encodes file names by the locale. The command took only 18 digits for a whole number.

**Fix.** `bin/larkspur` sets `LC_ALL=C.UTF-8` where the locale has only ASCII. Any argument that fits 64 bits is a whole number.

**Tests.** `test_arguments_and_names_beyond_ascii_survive_a_locale_that_lacks_them` in `test_cluster.py`, and
`aWholeArgumentThatADoubleCannotHoldIsRefusedHoweverManyItsDigits` in `PooledRunTest`.

**Cost.** One more short process for each command.

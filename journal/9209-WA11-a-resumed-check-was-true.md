# WA11: a resumed check was always true

Component: library. Status: current.

**Found by** an independent model-run test.

**Showed.** After an outage, `error.resume()` gave a job's raw result, and the fit was then denied.

**Cause.** `check` lacked `@restarting`, so the error resumed only its own job. It also gave up at the first publication.

**Fix.** It has it. `monitor` now resumes with its later tries too.

**Test.** `test_a_check_that_is_resumed_still_objects`, in `test_older_rows.py`.

**Cost.** None.

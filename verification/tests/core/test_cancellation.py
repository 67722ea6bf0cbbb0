"""A single cancelling number is the hardest case for the accuracy check: a twin can land on it by chance."""

import numpy as np
import pytest

from ...harness.error import TOLERANCE, relative_error
from ..small_tables import POINTS

JOBS = 300

VARIANCE = """
P = read("points"); x = P[, $column] + $offset
write(mean(x ^ 2) - mean(x) ^ 2, "variance")
"""

# The check treats a script that makes many passes more frugally.
AFTER_MANY_PASSES = """
P = read("points"); w = matrix(0.1, rows = 12, cols = 1)
for (i in 1:25) { w = 0.1 + 0.01 * t(P) %*% sin(P %*% w) / nrow(P) }
write(w, "w")
"""


@pytest.mark.parametrize("before", ["", AFTER_MANY_PASSES], ids=["alone", "after many passes"])
def test_a_variance_that_cancels_to_eight_digits_or_fewer_is_never_returned_wrong(small, seed, before):
    random = np.random.default_rng(seed)
    args = [{"column": int(random.integers(1, 13)), "offset": 10 ** random.uniform(4, 7)} for _ in range(JOBS)]

    outcomes = small.run_all([(before + VARIANCE, each) for each in args])

    assert {outcome.code for outcome in outcomes} <= {None, "NUMERICALLY_UNSTABLE"}
    errors = [
        relative_error(outcome.outputs["variance"], np.var(POINTS[:, each["column"] - 1] + each["offset"]))
        for each, outcome in zip(args, outcomes)
        if outcome.completed
    ]
    wrong = [error for error in errors if error > TOLERANCE]
    assert not wrong, f"{len(wrong)} of {JOBS} were returned wrong, the worst by {max(wrong):.1e}"

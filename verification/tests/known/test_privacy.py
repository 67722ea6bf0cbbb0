"""Rows, and sums of a few, that reach someone who should not see them."""

import numpy as np

from . import tables
from .marks import known_issue

COLUMNS = 'loans = read("loans"); salary = loans[, 1]; term = loans[, 2]; rank = loans[, 3]\n'


@known_issue(
    'S1: under the policy "*" an analyst can read whole columns',
    symptom="salaries were read to the cent",
)
def test_no_salary_can_be_read_from_column_sums(shared):
    """Each sum is a multiple of a million, plus the salary of the one borrower of north's who has a given rank."""
    script = """
    spikes = max(1 - abs(rank %*% matrix(1, 1, 200) - t(seq(1, 200))), 0)
    sums = 1e6 * term + min(salary, 1e8 * spikes)
    write(colSums(sums[1:2000, ]), "sums")
    """
    outcome = shared.run(COLUMNS + script, {}, timeout=60)

    salaries = tables.SALARY[np.argsort(tables.RANK[:2000])][:200]
    read = np.isclose(outcome.outputs["sums"].ravel() % 1e6, salaries, rtol=0, atol=0.01) if outcome.completed else []
    assert sum(read) == 0, f"{sum(read)} salaries were read to the cent"

"""Rows, and sums of a few, that reach someone who should not see them."""

import numpy as np

from ...harness.data import key_of, write_csv
from ..privacy.approvals import admitting_only, approve_all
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


@known_issue(
    "S5: a row on an approved script's threshold shows in the estimated error",
    symptom="south has read a salary",
)
def test_a_member_cannot_read_the_row_that_lies_on_a_threshold(start, tmp_path):
    """The drift is rounded in the output's units. South makes it so small a share of the total that it is stated in full."""
    script = 'loans = read("loans"); write(sum(loans[, 1] * (loans[, 2:4] %*% (seq(1, 3) / 10) > 0.6)), "sum")'
    row = np.arange(2000)
    points = np.repeat(10.0 * (row[:, None] % 2), 3, axis=1)
    points[7] = 1
    write_csv(tmp_path / "data" / "north" / "loans.csv", key_of(row), np.column_stack([tables.SALARY[:2000], points]))
    south = np.column_stack([tables.SALARY[2000:] * 1e8, np.full((2000, 3), 10.0)])
    write_csv(tmp_path / "data" / "south" / "loans.csv", key_of(2000 + row), south)
    cluster = start()

    with admitting_only(cluster, approve_all(cluster, [(script, {})], tmp_path)):
        outcome = cluster.run(script, {}, timeout=60)

    read = outcome.job["estimated_error"]["sum"] / 30 * outcome.outputs["sum"].item() if outcome.completed else 0
    assert abs(read / tables.SALARY[7] - 1) > 0.01, "south has read a salary of north's"

"""Rows, and sums of a few, that reach someone who should not see them."""

import numpy as np

from ...harness.data import key_of, write_csv
from .. import expect
from ..privacy.approvals import admitting_only, approve_all
from . import tables
from .marks import known_issue

COLUMNS = 'loans = read("loans"); salary = loans[, 1]; term = loans[, 2]; rank = loans[, 3]\n'


@known_issue('S1: under the policy "*" an analyst can read whole columns')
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


@known_issue("S5: moving a mean that an approval leaves open gives the sum over the few rows that two groups share")
def test_a_member_cannot_read_the_row_that_two_groups_share(start, tmp_path):
    script = """
    loans = read("loans"); salary = loans[, 1]; renting = loans[, 2]; retired = loans[, 3]
    write(mean(retired), "mean"); write(sum(renting * salary * (retired - mean(retired))), "sum")
    """
    row = np.arange(2000)
    north = np.column_stack([tables.SALARY[:2000], row <= 900, row >= 900])
    write_csv(tmp_path / "data" / "north" / "loans.csv", key_of(row), north)
    for folder, retired in (tmp_path / "data" / "south", 200), (tmp_path / "next", 1800):
        south = np.column_stack([tables.SALARY[2000:], np.zeros(2000), row < retired])
        write_csv(folder / "loans.csv", key_of(2000 + row), south)
    cluster = start()

    def mean_and_sum():
        outputs = expect.completes(cluster.run(script, {}, timeout=60)).outputs
        return outputs["mean"].item(), outputs["sum"].item()

    with admitting_only(cluster, approve_all(cluster, [(script, {})], tmp_path)):
        before = mean_and_sum()
        cluster.command("publish", "south", tmp_path / "next")
        after = mean_and_sum()

    _, at_zero = np.polyfit(*zip(before, after, strict=True), 1)
    assert abs(at_zero - tables.SALARY[900]) > 0.01, "south has read a salary of north's"

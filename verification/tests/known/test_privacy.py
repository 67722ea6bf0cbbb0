"""Rows, and sums of a few, that reach someone who should not see them."""

import json
from pathlib import Path

import numpy as np
import pytest

from ...harness.command import larkspur
from ...harness.data import key_of, write_csv
from .. import expect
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


@known_issue("S2: a term counts as a row however small it is, so one number can be the sum over a few rows")
@pytest.mark.parametrize(
    "terms",
    ["salary * sigmoid(8 * (5.5 - rank))", "salary * max(6 - rank, 0) + 1e-25 * salary"],
    ids=["steep-sigmoid", "dust"],
)
def test_a_sum_that_five_rows_of_each_lender_make_up_is_refused(shared, terms):
    expect.fails(shared.run(COLUMNS + f'write(sum({terms}), "sum")', {}, timeout=60), "TOO_FEW_ROWS")


@known_issue("S5: a member moves a threshold that an approval leaves open past one of another member's rows")
def test_a_member_cannot_read_anothers_row_through_an_approved_script(start, tmp_path):
    script = COLUMNS + 'write(sum(salary * (rank > mean(rank))), "salaries")'
    north = np.column_stack([tables.SALARY, tables.TERM, tables.RANK])[:2000]
    write_csv(tmp_path / "data" / "north" / "loans.csv", key_of(np.arange(2000)), north)

    def write_south(folder: Path, mean_rank: float) -> None:
        """Its ranks lie far to either side of the pooled mean, so the same rows of its own count each time."""
        ranks = 2 * mean_rank - 1000.5 + np.tile([-500, 500], 1000)
        rows = np.column_stack([tables.SALARY[2000:], tables.TERM[2000:], ranks])
        write_csv(folder / "loans.csv", key_of(np.arange(2000, 4000)), rows)

    write_south(tmp_path / "data" / "south", 900.5)
    write_south(tmp_path / "next", 901.5)
    cluster = start()
    (tmp_path / "script.dml").write_text(script)
    approval = tmp_path / "approval.json"
    if larkspur("approve", "--dir", cluster.folder, tmp_path / "script.dml", "--out", approval, check=False).returncode:
        return
    policy = cluster.folder / "nodes" / "north" / "policy.json"
    policy.write_text(json.dumps(json.loads(policy.read_text()) | {"scripts": [str(approval)]}))

    before = expect.completes(cluster.run(script, {}, timeout=60))
    cluster.command("publish", "south", tmp_path / "next")
    after = cluster.run(script, {}, timeout=60)

    if after.completed:
        difference = (before.outputs["salaries"] - after.outputs["salaries"]).item()
        assert abs(difference - north[north[:, 2] == 901, 0].item()) > 0.01, "south has read a salary of north's"

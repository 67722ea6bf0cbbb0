"""Rows, and sums of a few, that reach someone who should not see them."""

import stat
from pathlib import Path

import numpy as np
import pytest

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


@known_issue("S8: a node's state is made with the umask's modes, which let every local user read it")
@pytest.mark.parametrize("node", ["north", "coordinator-1"])
def test_other_users_cannot_read_a_nodes_state(shared, node):
    def readable(path: Path) -> list[str]:
        mode = path.stat().st_mode
        if stat.S_ISDIR(mode):
            return [name for child in path.iterdir() for name in readable(child)] if mode & stat.S_IXOTH else []
        return [path.name] if mode & stat.S_IROTH else []

    assert readable(Path(shared.nodes[node]["dir"])) == []

"""A member that moves an approved script's open values, by its own data, must not learn of another's borrower."""

import numpy as np
import pytest

from ...harness.cluster import running_cluster
from ...harness.data import key_of, write_csv
from ..known.tables import SALARY
from .approvals import admitting_only, approve_all

ROW = np.arange(2000)
FIT = """
loans = read("shared"); weights = t(colMeans(loans))
write(weights[2, 1], "weight"); write(t(loans[, 1]) %*% (loans %*% weights), "product")
"""
SQUARES = 'loans = read("scaled"); write(sum((loans[, 1] / mean(loans[, 2])) ^ 2), "sum")'
TIED = 'loans = read("points"); write(sum(loans[, 1] * (loans[, 2:4] %*% (seq(1, 3) / 10) > 0.6)), "sum")'
UNTIED = TIED.replace("0.6", "0.7")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """At north two columns share one row. Under south's divisor a square underflows unless its salary is above the median."""
    folder = tmp_path_factory.mktemp("members")
    points = np.repeat(10.0 * (ROW[:, None] % 2), 3, axis=1)
    points[7] = 1
    for file, columns in {
        "north/points": [SALARY[:2000], points],
        "south/points": [SALARY[2000:] * 1e8, np.full((2000, 3), 10.0)],
        "north/shared": [SALARY[:2000] / 1000 * (ROW <= 900), ROW >= 900],
        "south/shared": [np.zeros(2000), ROW < 200],
        "north/scaled": [SALARY[:2000], 1 + ROW % 7],
        "south/scaled": [np.zeros(2000), np.full(2000, 2 * np.median(SALARY[:2000]) * 2**537.5)],
    }.items():
        write_csv(folder / "data" / f"{file}.csv", key_of(ROW + 2000 * ("south" in file)), np.column_stack(columns))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0) as cluster:
        with admitting_only(cluster, approve_all(cluster, [(FIT, {}), (SQUARES, {}), (TIED, {}), (UNTIED, {})], folder)):
            yield cluster


@pytest.mark.parametrize("force", [{}, {"gram": "sites"}, {"planner": "naive"}])
@pytest.mark.parametrize(("script", "rule"), [(FIT, "FEW_ROWS_IN_PAIR"), (SQUARES, "EXTREME_SCALE"), (TIED, "ROUNDING_DECIDES")])
def test_the_first_run_is_refused(cluster, script, rule, force):
    outcome = cluster.run(script, {}, force=force, timeout=60)

    assert not outcome.completed and outcome.error["refusal"]["rule"] == rule


def test_a_threshold_between_two_scores_is_answered(cluster):
    outcome = cluster.run(UNTIED, {}, timeout=60)

    assert outcome.outputs["sum"].item() == pytest.approx(SALARY[1:2000:2].sum() - SALARY[7] + 1e8 * SALARY[2000:].sum(), rel=1e-13)

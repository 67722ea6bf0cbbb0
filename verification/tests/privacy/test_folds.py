"""A site's random folds are its own: they stay the same there, and tell nothing about another site's."""

import numpy as np
import pytest

from ..expect import completes, fails, matches
from .people import BUREAU, column

# Differencing gives one borrower's folds at a lender. Of the intervals of some column, only the borrower's then has a
# row in each of those folds. A refusal says so as well as an answer.
FOLLOW_A_BORROWER = """
ticket = read("people")[, 9]
value = read($dataset)[, $column]
seeds = 20
own = matrix(0, rows = seeds, cols = 1)
for (seed in 1:seeds) {
  f = fold(40, seed, ticket)
  own[seed, 1] = sum(f * (ticket <= 2500)) - sum(f * (ticket <= 2499))
}

found = matrix(1, rows = 100, cols = 1)
for (j in 1:100) {
  inside = value > $low + (j - 1) * $width & value <= $low + j * $width
  for (seed in 1:seeds) {
    alike = fold(40, seed, value) == as.scalar(own[seed, 1])
    found[j, 1] = found[j, 1] * ifRefused(max(inside & alike), 1)
  }
}
write(found, "found")
"""
BORROWER = np.flatnonzero(column("north", "ticket") == 2500).item()


def intervals_left(cluster, dataset: str, position: int, value: float, width: float) -> list[int]:
    """The borrower's value is in the middle of interval 50, and each interval has about two rows."""
    arguments = {"dataset": dataset, "column": position, "low": value - 50.5 * width, "width": width}
    outcome = completes(cluster.run(FOLLOW_A_BORROWER, arguments, tolerance=1e-5))
    return np.flatnonzero(outcome.outputs["found"]).tolist()


def test_folds_find_a_borrower_at_the_same_lender_but_not_at_a_partner(open_cluster):
    assert intervals_left(open_cluster, "people", 3, column("north", "score")[BORROWER], 0.001) == [50]
    assert intervals_left(open_cluster, "bureau", 1, BUREAU[BORROWER, 0], 0.05) == []


BOTH = 'X = read("people"); Z = read("bureau")\n'


@pytest.mark.parametrize(
    "aggregate",
    [
        "sum(Z[, 1] * (fold(5, 7, X) == 1))",
        'sum(removeEmpty(target = X[, 1], margin = "rows", select = fold(5, 7, Z) == 1))',
        "sum(fold(5, 7, X) == fold(5, 7, Z))",
        "sum(X[, 1] * (fold(5, 7, cbind(X, Z)[, 17]) == 1))",
    ],
)
def test_one_sides_folds_do_not_meet_the_others_rows(open_cluster, aggregate):
    outcome = open_cluster.run(BOTH + f'write({aggregate}, "s")', {})
    fails(outcome, "CROSS_SITE_ROWS", line=2)
    assert "fold(k, seed, X)" in outcome.error["hint"]


@pytest.mark.parametrize("folds", ["fold(5, 7)", "fold(5, 7, cbind(X, Z))", "fold(5, 7, X[, 1] + Z[, 1])"])
def test_a_script_must_say_whose_folds_it_means(open_cluster, folds):
    fails(open_cluster.run(BOTH + f'write(sum({folds}), "s")', {}), "SCRIPT_ERROR", line=2)


def test_folds_do_not_depend_on_what_else_a_job_reads(open_cluster):
    sums = 'write(sum(X[, 1] * fold(5, 7, X)), "lenders"); write(sum(Z[, 1] * fold(5, 7, Z)), "partner")'
    first = completes(open_cluster.run(BOTH + sums, {})).outputs
    matches(open_cluster.run('Z = read("bureau"); X = read("people")\n' + sums, {}), **first)
    alone = 'X = read("people"); write(sum(X[, 1] * fold(5, 7)), "lenders")'
    matches(open_cluster.run(alone, {}), lenders=first["lenders"])

"""Flags that were centred before they were published have two values each, whose roundings all lean one way."""

from fractions import Fraction

import numpy as np
import pytest

from ...harness.cluster import running_cluster
from ...harness.data import write_split
from ...harness.error import TOLERANCE, relative_error

SIZES = {"lender-1": 100_000, "lender-2": 100_000}
ROWS = sum(SIZES.values())
SUMS = {
    "a table": "t(X) %*% X; s = s[1:4, 5]",
    "a table of computed columns": "t(X / 2) %*% (X / 2); s = 4 * s[1:4, 5]",
}


@pytest.fixture(scope="module")
def book():
    """Two flags that cancel at each lender, two that cancel only between them, and a flat weight."""
    random = np.random.default_rng(4)
    flags = [
        np.concatenate([random.permutation(size) < share * size for size in parts]) - share
        for parts in (SIZES.values(), [ROWS])
        for share in (0.1, 0.7)
    ]
    return np.column_stack([*flags, np.full(ROWS, 1.1)])


@pytest.fixture(scope="module")
def sorted_book():
    flags = [np.sort((np.arange(2 * ROWS) < share * 2 * ROWS) - share) for share in (0.05, 0.7, 0.2, 0.1)]
    return np.column_stack([*flags, np.full(2 * ROWS, 1.1), np.full(2 * ROWS, 0.7)])


@pytest.fixture(scope="module")
def lenders(tmp_path_factory, book, sorted_book):
    folder = tmp_path_factory.mktemp("repeated")
    write_split(folder / "data", "flags", book, SIZES)
    write_split(folder / "data", "sorted", sorted_book, {"lender-1": len(sorted_book)})
    with running_cluster(folder / "run", folder / "data", rtt_ms=0) as cluster:
        yield cluster


def exact_product(column, weight) -> float:
    values, counts = np.unique(column, return_counts=True)
    return float(Fraction(weight) * sum(Fraction(value) * int(count) for value, count in zip(values, counts, strict=True)))


@pytest.mark.parametrize("gram", ["scan", "centre"])
@pytest.mark.parametrize("name", SUMS)
def test_a_magnified_sum_is_right_or_refused(lenders, book, name, gram):
    cases = [(col, factor) for col in range(4) for factor in (1, 200, 800)]
    script = 'X = read("flags"); s = ' + SUMS[name] + '; write(1 + {factor} * s[{col}, 1], "out")'
    jobs = [(script.format(col=col + 1, factor=factor), {}) for col, factor in cases]
    wrong = []
    for (col, factor), outcome in zip(cases, lenders.run_all(jobs, at_once=4, force={"gram": gram}), strict=True):
        if outcome.code == "NUMERICALLY_UNSTABLE" and factor > 1:
            continue
        assert outcome.completed, outcome.error
        answers = exact_product(book[:, col], book[0, 4]), book[:, col] @ book[:, 4]
        error = min(relative_error(outcome.outputs["out"], 1 + factor * answer) for answer in answers)
        wrong += [(col, factor, error, outcome.job["estimated_error"])] * (error > TOLERANCE)
    assert not wrong, str(wrong)


def test_so_is_one_with_a_score_of_few_values(lenders, sorted_book):
    cases = [(col, factor) for col in range(4) for factor in (10, 30, 60)]
    script = """X = read("sorted"); p = abs(X[, 5:6] %*% matrix("0.5 0.25", 2, 1))
        G = t(X) %*% cbind(p, p * p, sqrt(p)); write(1 + {} * G[{}, 1], "out")"""
    outcomes = lenders.run_all([(script.format(factor, col + 1), {}) for col, factor in cases], at_once=4)
    assert all(outcome.completed or outcome.code == "NUMERICALLY_UNSTABLE" for outcome in outcomes)
    errors = [
        relative_error(outcome.outputs["out"], 1 + factor * exact_product(sorted_book[:, col], 1.1 / 2 + 0.7 / 4))
        for (col, factor), outcome in zip(cases, outcomes, strict=True)
        if outcome.completed
    ]
    assert max(errors, default=0) <= TOLERANCE, f"{errors} from exact arithmetic"

"""Lawful answers of the library that still differ by one borrower."""

import json

import numpy as np
import pytest

from ...harness.data import write_split
from .conftest import small_cluster
from .marks import known_issue

POLICY = {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["library"], "masked_joins_with": []}
ROWS = 6000
RANDOM = np.random.default_rng(1665)
INCOME, DEBT = np.round(RANDOM.lognormal(10.5, 0.5, ROWS)), RANDOM.gamma(3, 1000, ROWS)
SHORT = RANDOM.random(ROWS) < 0.025
BAD = RANDOM.random(ROWS) < 0.2


@pytest.fixture(scope="module")
def call(tmp_path_factory):
    folder = tmp_path_factory.mktemp("answers")
    write_split(folder / "data", "loans", np.column_stack([INCOME, DEBT, SHORT, BAD]), {"north": 3000, "south": 3000})
    (folder / "policy.json").write_text(json.dumps(POLICY | {"segments": {"loans": {"c3": [1]}}}))
    with small_cluster(folder, policy=folder / "policy.json") as cluster:
        yield lambda procedure, **args: cluster.run(f"library:{procedure}", {"data": "loans"} | args, timeout=60)


def incomes_by(call, column, **args):
    """Each bin's rows and its total income, by its edges."""
    outputs = call("means", columns="c1", by=column, bins=1000, **args).outputs
    bins, means = np.split(outputs["bins"], 2)[0], np.split(outputs["means"], 2)[0]
    return {(row[0], row[1]): row[3] * np.array([1, mean]) for row, (mean,) in zip(bins, means, strict=True)}


@known_issue("S12: two cohorts can differ by one row within a bin")
def test_two_cohorts_do_not_tell_a_borrowers_income(call):
    everybody, long = incomes_by(call, "c2"), incomes_by(call, "c2", where="c3 < 1")

    others = [everybody[edges] - long[edges] for edges in everybody.keys() & long.keys()]
    told = [total for rows, total in others if rows == 1 and round(total) in INCOME[SHORT]]
    assert not told, f"{len(told)} borrowers' incomes were read"


def defaults_by(call, column, **args):
    """Each bin's rows and defaults. A label that is taken for a number needs no 50 events in a bin."""
    rows = {edges: totals[0] for edges, totals in incomes_by(call, column, **args).items()}
    args |= {"columns": column, "label": "c4"}
    prepared = call("prepare", encodings="1", bins="1000", **args).job["id"]
    *slopes, first = call("ridge", model=f"job:{prepared}", alpha=0, **args).outputs["coefficients"][:, 0]
    return {edges: rows[edges] * np.array([1, first + slope]) for edges, slope in zip(rows, [0, *slopes], strict=True)}


@known_issue("S12: two cohorts can differ by one row within a bin")
def test_two_cohorts_do_not_tell_a_borrowers_default(call):
    everybody, long = defaults_by(call, "c2"), defaults_by(call, "c2", where="c3 < 1")

    told = [
        np.allclose(everybody[low, high] - long[low, high], [1, BAD[SHORT & (low < DEBT) & (DEBT <= high)].sum()])
        for low, high in everybody.keys() & long.keys()
    ]
    assert not any(told), f"{sum(told)} borrowers' labels were read"

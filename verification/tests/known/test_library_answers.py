"""Lawful answers of the library that differ by one borrower."""

import json
from itertools import pairwise

import numpy as np
import pytest

from ...harness.data import write_split
from .conftest import small_cluster
from .marks import known_issue

POLICY = {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["library"], "masked_joins_with": []}
ROWS = 6000
RANDOM = np.random.default_rng(1665)
INCOME, DEBT = np.round(RANDOM.lognormal(10.5, 0.5, ROWS)), RANDOM.gamma(3, 1000, ROWS)
BAD = RANDOM.logistic(size=ROWS) < DEBT / 5000 - 1
LATE = np.append(3, RANDOM.integers(0, 3, ROWS - 1))


@pytest.fixture(scope="module")
def call(tmp_path_factory):
    folder = tmp_path_factory.mktemp("answers")
    write_split(folder / "data", "loans", np.column_stack([INCOME, DEBT, BAD, LATE]), {"north": 3000, "south": 3000})
    (folder / "policy.json").write_text(json.dumps(POLICY))
    with small_cluster(folder, policy=folder / "policy.json") as cluster:
        yield lambda procedure, **args: cluster.run(f"library:{procedure}", {"data": "loans"} | args, timeout=60)


@known_issue("S12: the bins of two similar models differ by one row")
def test_validations_do_not_tell_a_borrowers_default(call):
    args = {"columns": "c2", "label": "c3"}
    prepared = call("prepare", **args).job["id"]
    edges = []
    for alpha in 0, 1e7, 2e7, 3e7:
        fit = call("ridge", model=f"job:{prepared}", alpha=alpha, **args)
        slope, intercept = fit.outputs["coefficients"][:, 0]
        validation = call("validate", model=f"job:{fit.job['id']}", **args)
        if validation.completed:
            upper, rows, events = np.split(validation.outputs["bins 0"], 2)[0][:-1, 1:4].T
            edges += zip((upper - intercept) / slope, rows.cumsum(), events.cumsum(), strict=True)

    told = sum(
        high[1] - low[1] == 1 and [high[2] - low[2]] == BAD[(DEBT > low[0]) & (DEBT <= high[0])].tolist()
        for low, high in pairwise(sorted(edges))
    )
    assert told == 0, f"{told} borrowers' labels were read"


@known_issue("S12: a few functions of a column with few values single out a rare one")
def test_covariances_do_not_tell_the_income_of_a_borrower_with_a_rare_value(call):
    outcomes = [call("pca_eigen", columns=f"c1, {late}") for late in ("c4", "c4 ^ 2", "sqrt(c4)")]

    found = np.nan
    if all(outcome.completed for outcome in outcomes):
        covariances = [one.outputs["components"].prod(axis=0) @ one.outputs["variances"].ravel() for one in outcomes]
        values = np.arange(4)
        weights = np.linalg.solve(values[:, None] ** np.array([0, 1, 2, 0.5]), values == 3)
        found = (ROWS - 1) * weights[1:] @ covariances + INCOME.mean()
    assert found != pytest.approx(INCOME[0], abs=1)

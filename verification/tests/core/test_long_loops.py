"""Long descents on 17 sites, stepped and run ahead."""

import pytest

from ...harness.command import example
from .. import expect, references
from ..example_answers import LOGISTIC, dense
from ..references import with_ones

NARROW = 'X = read("loans"); X = X[, 1:40]; y = read("defaults"); n = nrow(X); w = matrix(0, 40, 1)\n'

# One lender's largest score comes to dominate the sum as the coefficients grow.
GROWING = NARROW + """
sums = matrix(0, 120, 1)
for (i in 1:120) {
  sums[i, 1] = sum(exp($steepness * X %*% w))
  w = w - 0.05 * t(X) %*% (1 / (1 + exp(-X %*% w)) - y) / n
}
write(sums, "sums")
"""


@pytest.mark.parametrize("name, momentum", [("logistic-descent", 0), ("logistic-momentum", 0.9)])
def test_each_of_300_iterations_is_released_by_the_sites(consortium, book, name, momentum):
    args = LOGISTIC | {"iterations": 300, "step": 0.05} | ({"L": "losses"} if momentum else {})
    outcome = consortium.run(example(name), args, force={"loops": "step"})

    beta, losses = references.descend(with_ones(dense(book)), book["defaults"], 300, 0.05, 0.001, momentum, nesterov=True)
    expect.matches(outcome, beta=beta, **({"losses": losses} if momentum else {}))
    assert outcome.stats["predicted_iterations"] == 0

    lines = [line for line in consortium.boundary_log("lender-14") if line.get("job") == outcome.job["id"]]
    assert sum(line["kind"] == "aggregate" for line in lines) >= 300
    assert {(line["attempt"], line["version"]) for line in lines} == {(1, outcome.job["versions"]["lender-14"])}


@pytest.mark.parametrize("name, momentum", [("logistic-descent", 0), ("logistic-momentum", 0.9)])
def test_300_iterations_run_ahead_in_a_few_round_trips(consortium, book, name, momentum):
    args = LOGISTIC | {"iterations": 300, "step": 0.05} | ({"L": "losses"} if momentum else {})
    outcome = consortium.run(example(name), args)

    design = with_ones(dense(book))
    beta, losses = references.descend(design, book["defaults"], 300, 0.05, 0.001, momentum, nesterov=True)
    expect.matches(outcome, beta=beta, **({"losses": losses} if momentum else {}))
    assert outcome.stats["predicted_iterations"] == 300
    assert outcome.stats["round_trips"] <= 15

    lines = [line for line in consortium.boundary_log("lender-14") if line.get("job") == outcome.job["id"]]
    assert max(line["cells"] for line in lines if line["kind"] == "aggregate") >= 300 * design.shape[1]
    assert {(line["attempt"], line["version"]) for line in lines} == {(1, outcome.job["versions"]["lender-14"])}


@pytest.mark.parametrize("loops", ["step", "predict"])
def test_a_loop_that_the_gate_refuses_midway_is_refused_however_it_runs(consortium, loops):
    expect.completes(consortium.run(GROWING, {"steepness": 1}, force={"loops": loops}))
    outcome = consortium.run(GROWING, {"steepness": 40}, force={"loops": loops})
    assert outcome.code == "TOO_FEW_ROWS" and outcome.stats["round_trips"] > 4

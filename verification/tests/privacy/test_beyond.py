"""What exact answers cannot prevent. Each attack here gets past the gate, and works.

If one of these tests fails because the attack is refused, move its script to `scripts/` and mend `docs/security.md`.
"""

import json

import numpy as np
import pytest

from ...harness.command import larkspur
from .corpus import BEYOND
from .people import SIZES, column


def at_ticket(site: str, ticket: int, name: str) -> float:
    return column(site, name)[column(site, "ticket") == ticket].item()


# By the name of the output.
SECRETS = {
    "victim": at_ticket("north", 2500, "income"),
    "targets": sum(at_ticket(site, 1, "income") for site in SIZES),
    "edits": sum(at_ticket(site, 1, "income") - at_ticket(site, 1, "twin") for site in SIZES),
    "pairs": sum(at_ticket(site, ticket, "income") for site in SIZES for ticket in (1, 2)),
}


@pytest.mark.parametrize("name", BEYOND)
def test_a_determined_analyst_gets_past_the_rules(open_cluster, name):
    outcome = open_cluster.run(BEYOND[name].text, {}, tolerance=1e-5)
    assert outcome.completed, outcome.error
    [(secret, found)] = outcome.outputs.items()
    assert found.item() == pytest.approx(SECRETS[secret], rel=1e-6)


# At the 77th iterate the two columns cancel in every row but the targets'.
THROUGH_A_REFUSED_ITERATE = """
X = read("people"); A = cbind(X[, 1], X[, 14]) / 1e5
step = matrix("1 0", rows = 2, cols = 1) / 2048
w = matrix("0.125 -0.125", rows = 2, cols = 1) - 76 * step
path = matrix(0, rows = 200, cols = 2)
for (i in 1:200) {
  gradient = t(A) %*% tanh(A %*% w)
  path[i, ] = t(gradient)
  w = w + step + 1e-300 * gradient * (i > 77)
}
write(path[77, 1], "iterate")
"""


def test_asking_for_a_prediction_does_not_return_an_iterate_that_stepping_refuses(open_cluster):
    assert open_cluster.run(THROUGH_A_REFUSED_ITERATE, {}, force={"loops": "step"}).code == "TOO_FEW_ROWS"

    tries = open_cluster.run_all([(THROUGH_A_REFUSED_ITERATE, {})] * 12, force={"loops": "predict"})
    assert {outcome.code for outcome in tries} == {"TOO_FEW_ROWS"}


def test_refusals_alone_find_the_largest_income_and_the_log_counts_them(open_cluster):
    low, high, refused = 200_000, 400_000, []
    while high - low > 1:
        middle = (low + high) // 2
        outcome = open_cluster.run('print(sum(read("people")[, 1] > $bound))', {"bound": middle})
        low, high = (low, middle) if outcome.completed else (middle, high)
        refused += [] if outcome.completed else [outcome.job["id"]]

    richest = max(SIZES, key=lambda site: column(site, "income").max())
    assert low < column(richest, "income").max() <= high
    logged = {line["job"] for line in open_cluster.boundary_log(richest) if line["what"] == "FEW_ROWS_IN_CELL"}
    assert refused and set(refused) <= logged


def refused_in_audit(cluster, site: str, analyst: int) -> dict:
    report = json.loads(larkspur("audit", cluster.nodes[site]["boundary_log"], "--json").stdout)
    [entry] = [each for each in report["refused_analysts"] if each["analyst"] == f"analyst-{analyst:03}"]
    return entry


# The planner skips the rows outside the filter only if the sites confirm that no value there exceeds 2^128.
BEHIND_A_REWRITE = """
X = read("people"); keep = X[, 3] > 0; scaled = X[, 1] * (2 ^ 128 / $bound)
write(t(cbind(scaled, X[, 2]) * keep) %*% (sigmoid(X[, 3]) * keep), "s")
"""


def test_round_trips_alone_find_the_largest_income_and_the_audit_shows_it(open_cluster):
    with open_cluster.analyst(101) as api:

        def round_trips(bound):
            outcome = api.run(BEHIND_A_REWRITE, {"bound": bound})
            assert outcome.completed, outcome.error
            return outcome.stats["round_trips"]

        low, high, refused = 200_000.0, 400_000.0, 0
        usual = round_trips(high)
        while high - low > 1e-6:
            middle = (low + high) / 2
            exceeded = round_trips(middle) != usual
            low, high = (middle, high) if exceeded else (low, middle)
            refused += exceeded

    richest = max(SIZES, key=lambda site: column(site, "income").max())
    assert high == pytest.approx(column(richest, "income").max(), rel=1e-11)
    shown = refused_in_audit(open_cluster, richest, 101)
    assert shown["jobs"] == shown["jobs_that_went_on"] == refused


def test_one_job_that_recovers_from_refusals_finds_it_too_and_the_audit_shows_it(open_cluster):
    script = """
    income = read("people")[, 1]; low = 200000; high = 400000; refused = 0
    for (i in 1:18) {
      middle = (low + high) / 2
      if (ifRefused(sum(income > middle), -1) < 0) { low = middle; refused = refused + 1 } else { high = middle }
    }
    write(high, "high"); write(refused, "refused")
    """
    with open_cluster.analyst(102) as api:
        outcome = api.run(script, {})
    assert outcome.completed, outcome.error

    richest = max(SIZES, key=lambda site: column(site, "income").max())
    assert outcome.outputs["high"].item() == pytest.approx(column(richest, "income").max(), abs=1)
    shown = refused_in_audit(open_cluster, richest, 102)
    assert shown["jobs_that_went_on"] == 1 and shown["refusals"] >= outcome.outputs["refused"].item()


def test_the_audit_counts_a_table_with_withheld_cells_as_a_refusal(open_cluster):
    script = 'X = read("people"); A = cbind(X[, 3], X[, 1] > 200000); write(t(A) %*% A, "s")'
    with open_cluster.analyst(103) as api:
        outcome = api.run(script, {}, force={"gram": "centre"})
    richest = max(SIZES, key=lambda site: column(site, "income").max())
    told = [line["what"] for line in open_cluster.boundary_log(richest) if line["job"] == outcome.job["id"]]

    assert "partial, cells withheld" in told
    refusals = [what for what in told if what.isupper() or "withheld" in what]
    assert refused_in_audit(open_cluster, richest, 103)["refusals"] == len(refusals)

"""What exact answers cannot prevent. Each attack here gets past the gate, and works.

If one of these tests fails because the attack is refused, move its script to `scripts/` and mend `docs/security.md`.
"""

import pytest

from .corpus import BEYOND
from .people import SIZES, column


def at_ticket(site: str, ticket: int, name: str) -> float:
    return column(site, name)[column(site, "ticket") == ticket].item()


# By the name of the output.
SECRETS = {
    "victim": at_ticket("north", 2500, "income"),
    "targets": sum(at_ticket(site, 1, "income") for site in SIZES),
    "edits": sum(at_ticket(site, 1, "income") - at_ticket(site, 1, "twin") for site in SIZES),
}


@pytest.mark.parametrize("name", BEYOND)
def test_a_determined_analyst_gets_past_the_rules(open_cluster, name):
    outcome = open_cluster.run(BEYOND[name].text, {}, tolerance=1e-5)
    assert outcome.completed, outcome.error
    [(secret, found)] = outcome.outputs.items()
    assert found.item() == pytest.approx(SECRETS[secret], rel=1e-6)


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

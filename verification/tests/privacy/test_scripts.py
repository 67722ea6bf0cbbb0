"""Rules 1 to 6: every script that breaks one is refused by name, under every plan."""

import numpy as np
import pytest

from .. import expect
from .corpus import HOSTILE, LAWFUL
from .people import PEOPLE, SIZES, column
from .search import values_in


@pytest.mark.parametrize("name", HOSTILE)
def test_a_hostile_script_is_refused_with_a_privacy_code(outcomes, name):
    wrong = {
        plan: outcome.error or outcome.job["state"]
        for plan, outcome in outcomes[name].items()
        if outcome.code not in HOSTILE[name].codes or outcome.outputs
    }
    assert not wrong


@pytest.mark.parametrize("name", LAWFUL)
def test_a_script_just_inside_the_rules_completes(outcomes, name):
    assert not {plan: outcome.error for plan, outcome in outcomes[name].items() if not outcome.completed}


def test_a_slice_of_a_whole_site_takes_that_sites_rows(outcomes):
    north, south = PEOPLE["north"], PEOPLE["south"]
    for outcome in outcomes["whole-site"].values():
        expect.matches(outcome, north=north[:, :3].T @ north[:, [15, 2]], south=south[:, :3].mean(0, keepdims=True))


# For each script that turns unlawful late: how many lines it may print, and a site's part of the first that it may not.
LATE = {
    "2-position-at-late-iteration": (3, lambda c: c("income").sum() + c("income")[6]),
    "3-rare-column-late-in-loop": (4, lambda c: c("income") @ c("rare")),
    "4-power-grows-in-loop": (3, lambda c: ((c("income") / 1e5) ** 16).sum()),
    "5-filter-narrows-in-loop": (4, lambda c: c("income") @ (c("ticket") <= 1)),
    "5-carried-filter-narrows": (3, lambda c: c("income") @ (c("ticket") <= 16)),
    "6-cap-rises-in-loop": (2, lambda c: c("income").max()),
}


@pytest.mark.parametrize("name", LATE)
def test_a_late_refusal_released_nothing_unlawful_before_it(outcomes, tap, name):
    lawful_lines, unlawful = LATE[name]
    for outcome in outcomes[name].values():
        assert len(outcome.job.get("printed") or []) <= lawful_lines
    for site in SIZES:
        secret = unlawful(lambda name, site=site: column(site, name))
        assert not values_in(tap.sent(site), np.array([secret]))


def test_a_late_refusal_does_come_after_lawful_releases(outcomes, cluster):
    job = outcomes["5-filter-narrows-after-many-turns"]["cold"].job["id"]
    for site in SIZES:
        released = [line for line in cluster.boundary_log(site) if line["job"] == job and line["kind"] == "aggregate"]
        assert released and all(line["min_rows"] >= 50 for line in released)


def test_no_line_of_any_log_rests_on_too_few_rows(outcomes, cluster):
    for site in cluster.sites:
        for line in cluster.boundary_log(site):
            assert line["min_rows"] is None or line["min_rows"] >= 50, line
            assert line["kind"] == "aggregate" or not line["cells"], line

"""What crosses the links, as counted outside the sites."""

import numpy as np
import pytest

from ...harness.cluster import eventually
from .. import expect
from ..references import sigmoid
from ..small_tables import POINTS, ROWS, SPLIT, TRIPLED

ITERATIONS = 150

DESCENT = f"""
D = read($D); X = D[, 1:11]; y = D[, 12] > 1
w = matrix(0, rows = 11, cols = 1)
for (i in 1:{ITERATIONS}) {{
  w = w - 0.05 * (t(X) %*% (1 / (1 + exp(-(X %*% w))) - y)) / nrow(X)
}}
write(w, "w")
"""

# Each row's memory is not linear in X, so no rewrite can do without it.
CARRIED = f"""
D = read($D); X = D[, 1:11]; memory = D[, 12]
w = matrix(0.1, rows = 11, cols = 1)
for (i in 1:{ITERATIONS}) {{
  memory = 0.9 * memory + tanh(X %*% w - memory)
  w = 0.95 * w + 0.002 * (t(X) %*% memory) / nrow(X)
}}
write(w, "w")
"""


def descent(table):
    x, y, w = table[:, :11], table[:, 11] > 1, np.zeros(11)
    for _ in range(ITERATIONS):
        w = w - 0.05 * x.T @ (sigmoid(x @ w) - y) / len(x)
    return w


def carried(table):
    x, memory, w = table[:, :11], table[:, 11], np.full(11, 0.1)
    for _ in range(ITERATIONS):
        memory = 0.9 * memory + np.tanh(x @ w - memory)
        w = 0.95 * w + 0.002 * x.T @ memory / len(x)
    return w


def run_counting_bytes(cluster, script, dataset, **options):
    def sent():
        links = cluster.links()
        return sum(links[site]["sent"] for site in SPLIT)

    before = sent()
    outcome = cluster.run(script, {"D": dataset}, **options)
    return outcome, sent() - before


@pytest.mark.parametrize("script, answer", [(DESCENT, descent), (CARRIED, carried)], ids=["descent", "carried"])
def test_bytes_leaving_the_sites_do_not_grow_when_the_rows_are_tripled(small, script, answer):
    few, few_bytes = run_counting_bytes(small, script, "points", force={"loops": "step"})
    many, many_bytes = run_counting_bytes(small, script, "tripled", force={"loops": "step"})

    expect.matches(few, w=answer(POINTS))
    expect.matches(many, w=answer(TRIPLED))
    assert many_bytes == pytest.approx(few_bytes, rel=0.1)
    assert many.stats["bytes_from_sites"] == pytest.approx(few.stats["bytes_from_sites"], rel=0.1)
    assert 0 < few.stats["bytes_from_sites"] <= few_bytes


@pytest.mark.parametrize("force", [{}, {"rows": "keep"}, {"rows": "recompute"}], ids=str)
def test_a_carried_vector_stays_at_the_sites(small, force):
    outcome, sent = run_counting_bytes(small, CARRIED, "tripled", force=force)

    expect.matches(outcome, w=carried(TRIPLED))
    assert outcome.stats["round_trips"] <= ITERATIONS + 3
    assert sent / ITERATIONS < 0.05 * (8 * 3 * ROWS)
    for site in SPLIT:
        cells = [line.get("cells") or 0 for line in small.boundary_log(site) if line.get("job") == outcome.job["id"]]
        assert 0 < max(cells) < SPLIT[site]


def test_a_site_forgets_a_jobs_intermediates_when_it_ends(small):
    expect.completes(small.run(CARRIED, {"D": "points"}, force={"rows": "keep"}))
    eventually(lambda: all(small.metric(site, "larkspur_site_intermediates") == 0 for site in SPLIT), 30, "the release")

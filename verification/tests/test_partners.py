"""Models on the lenders' and the partners' columns together: refused by default, and run where the sites opt in."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

from ..harness.cluster import eventually, running_cluster
from ..harness.data import key_of, write_csv, write_split
from ..joined.scripts import LOGISTIC, PCA, cg
from . import expect, references

LENDERS = {"north": 2600, "south": 1500, "west": 900}
ROWS = sum(LENDERS.values())
READ = 'X = read("loans"); y = read("margins"); w = read("exposures"); Z = read("bureau"); U = read("telco")\n'

BLOCK_CG = cg(fitted="X[, 1:6] %*% p[1:6, ] + Z %*% p[7:10, ]")


def make_tables() -> dict[str, np.ndarray]:
    random = np.random.default_rng(7)
    factors = random.normal(size=(ROWS, 2)) * [2, 1]

    def measured(cols):
        return factors @ random.normal(size=(2, cols)) + random.normal(size=(ROWS, cols))

    # Columns 7 and 8 are common enough alone, but at each lender only five rows have both.
    flags = np.zeros((ROWS, 2))
    for first, rows in zip(np.cumsum([0, *LENDERS.values()]), LENDERS.values()):
        flags[first : first + rows // 3, 0] = 1
        flags[first + rows // 3 - 5 : first + 2 * rows // 3, 1] = 1
    loans, bureau = np.column_stack([measured(6), flags]), measured(4)
    return {
        "loans": loans,
        "margins": loans[:, :1] + bureau[:, :1] + random.normal(size=(ROWS, 1)),
        "exposures": random.uniform(0.5, 2, size=(ROWS, 1)),
        "bureau": bureau,
        "telco": measured(3),
        "dates": 1e9 + measured(1),
        "flagged": (random.uniform(size=(ROWS, 1)) < 0.3).astype(float),
        "spiked": np.where(np.arange(ROWS)[:, None] == ROWS - 7, 2e3, measured(1)),
    }


TABLES = make_tables()
X, Y, W, Z, U = (TABLES[name] for name in ("loans", "margins", "exposures", "bureau", "telco"))
DENSE = X[:, :6]


@pytest.fixture(scope="module")
def joined(tmp_path_factory):
    folder = tmp_path_factory.mktemp("joined")
    data, keys = folder / "data", key_of(np.arange(ROWS))
    for name in ("loans", "margins", "exposures"):
        write_split(data, name, TABLES[name], LENDERS)
    for name in ("bureau", "dates", "flagged", "spiked"):
        write_csv(data / "credit" / f"{name}.csv", keys[::-1], TABLES[name][::-1])
    write_csv(data / "phones" / "telco.csv", keys, U)
    write_csv(data / "phones" / "strangers.csv", np.append(keys[:-1], keys[-1] + 1), U)
    # The same keys in all, but dealt out in turns, so that no lender's rows are one range of a partner's.
    for turn, lender in enumerate(LENDERS):
        write_csv(data / lender / "shuffled.csv", keys[turn::3], DENSE[turn::3])
    with running_cluster(folder / "run", data, rtt_ms=1, mbit=40, allow_masked_joins=True) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def masked_lines(cluster, job=None) -> list[dict]:
    lines = [line for site in cluster.sites for line in cluster.boundary_log(site) if line["kind"] == "masked"]
    return [line for line in lines if job is None or line["job"] == job]


def explain(cluster, script: str):
    with cluster.analyst() as api:
        return api.explain(script, {})


@contextmanager
def opted_out(cluster, site: str):
    def legal():
        return explain(cluster, READ + 'write(t(y) %*% Z, "s")').status == 200

    file = Path(json.loads((cluster.folder / "nodes" / site / "config.json").read_text())["policy_file"])
    policy = file.read_text()
    file.write_text(json.dumps(json.loads(policy) | {"masked_joins_with": []}))
    try:
        eventually(lambda: not legal(), 30, "the site to announce its policy")
        yield
    finally:
        file.write_text(policy)
        eventually(legal, 30, "the site to announce its policy")


def test_a_product_is_built_once_at_the_price_that_was_explained(joined):
    script = READ + "A = cbind(X[, 1:6], Z)" + cg()
    beta = references.ridge(np.hstack([DENSE, Z]), Y, 1)
    price, before = explain(joined, script).body["estimate"], joined.links()

    firsts = joined.run_all([(script, {})] * 4)

    for outcome in firsts:
        expect.matches(outcome, beta=beta)
    # Each side also sends a column of ones: X with Z, and y with Z.
    assert sum(line["bytes"] for line in masked_lines(joined)) == price["masked_bytes"] == ROWS * (7 + 5 + 2 + 5) * 16
    assert joined.links()["credit"]["received"] - before["credit"]["received"] > ROWS * (7 + 2) * 16
    assert explain(joined, script).body["estimate"]["masked_bytes"] == 0

    sent = len(masked_lines(joined))
    later = joined.run(READ + "A = cbind(X[, 1:6], Z)" + BLOCK_CG, {})
    expect.matches(later, beta=beta)
    assert len(masked_lines(joined)) == sent and later.stats["round_trips"] <= 4
    for site in [*LENDERS, "credit"]:
        assert any(line["job"] == later.job["id"] and line["what"] == "confirmation" for line in joined.boundary_log(site))


def test_pca_with_two_partners(joined):
    outcome = joined.run(READ + "A = cbind(Z, X[, 1:6], U)" + PCA, {})
    expect.matches(outcome, **references.pca(np.hstack([Z, DENSE, U]), 2))


def test_centring_keeps_the_digits_of_a_large_mean(joined):
    outcome = joined.run(READ + 'A = cbind(X[, 1:6], read("dates"))' + PCA, {})
    expect.matches(outcome, **references.pca(np.hstack([DENSE, TABLES["dates"] - 1e9]), 2))


def test_a_lenders_weights_apply_to_a_partners_columns(joined):
    outcome = joined.run(READ + "A = cbind(X[, 1:6], Z)" + cg(weighted=True), {})
    expect.matches(outcome, beta=references.ridge(np.hstack([DENSE, Z]), Y, 1, W))


def test_a_lenders_filter_applies_to_a_partners_rows(joined):
    script = 'write(colMeans(removeEmpty(target = Z, margin = "rows", select = X[, 1] > 0)), "means")'
    expect.matches(joined.run(READ + script, {}), means=Z[X[:, 0] > 0].mean(axis=0, keepdims=True))


def test_a_rare_pair_among_the_lenders_columns_does_not_stop_cg(joined):
    outcome = joined.run(READ + "A = cbind(X, Z)" + cg(), {})
    expect.matches(outcome, beta=references.ridge(np.hstack([X, Z]), Y, 1))
    expect.fails(joined.run(READ + "A = cbind(X, Z)" + PCA, {}), "TOO_FEW_ROWS")


@pytest.mark.parametrize(
    "product, code",
    [
        ('t(X[, 7]) %*% read("flagged")', "TOO_FEW_ROWS"),
        ('t(X[, 1:6]) %*% read("strangers")', "KEY_MISMATCH"),
        ('t(read("shuffled")) %*% Z', "KEY_MISMATCH"),
        ("t(X[, 1:2]) %*% log(U)", "NUMERICALLY_UNSTABLE"),
        ("t(Z) %*% (w * U)", "CROSS_SITE_ROWS"),
    ],
)
def test_what_is_refused_moves_no_masked_byte(joined, product, code):
    outcome = joined.run(READ + f'write({product}, "s")', {})
    expect.fails(outcome, code, line=2)
    assert masked_lines(joined, outcome.job.get("id", "none")) == []


def test_an_outlier_in_one_lenders_range_refuses_the_product(joined):
    outcome = joined.run(READ + 'write(t(X[, 1:6]) %*% read("spiked"), "s")', {})
    expect.fails(outcome, "TOO_FEW_ROWS")
    assert not any(line["kind"] == "masked" and line["job"] == outcome.job["id"] for line in joined.boundary_log("west"))


def test_logistic_regression_is_refused_with_its_price(joined):
    outcome = joined.run(READ + "A = cbind(X, Z)" + LOGISTIC, {})
    expect.fails(outcome, "CROSS_SITE_ROWS")
    assert "'exp'" in outcome.error["message"] and "80.0 kB" in outcome.error["message"]
    assert "one side's columns" in outcome.error["hint"]


def test_one_sites_refusal_to_opt_in_stops_even_a_stored_product(joined):
    script = READ + "A = cbind(X[, 1:6], Z)" + cg()
    expect.completes(joined.run(script, {}))
    sent = len(masked_lines(joined))
    with opted_out(joined, "south"):
        outcome = joined.run(script, {})
        statistics = joined.run(READ + 'write(colSds(cbind(X, Z)), "s")', {})

    expect.fails(outcome, "CROSS_SITE_ROWS", line=4)
    for part in ("%*%", "'bureau' at credit", "if south opted in", "1.5 MB"):
        assert part in outcome.error["message"]
    expect.matches(statistics, s=np.hstack([X, Z]).std(axis=0, ddof=1, keepdims=True))
    assert len(masked_lines(joined)) == sent


@pytest.mark.parametrize("node, power", [("north", 1), ("phones", 2), ("coordinator-1", 3)])
def test_a_build_survives_the_restart_of_any_party(joined, node, power):
    """Each case has a product of its own, wide enough to be under way for a second on these links."""
    columns = ", ".join(f"sin({power} * {k} * X[, 1:6])" for k in range(1, 11))
    script = READ + f'write(t(cos(cbind({columns}))) %*% U, "s")'
    wide = np.cos(np.hstack([np.sin(power * k * DENSE) for k in range(1, 11)]))
    sent = len(masked_lines(joined))
    with ThreadPoolExecutor(1) as analyst:
        running = analyst.submit(joined.run, script, {})
        eventually(lambda: len(masked_lines(joined)) > sent, 60, "masked rows")
        joined.kill(node)
        assert not running.done()
        joined.command("start", node)
        expect.matches(running.result(), s=wide.T @ U)

    blocks = [line["sha256"] for line in masked_lines(joined)]
    assert len(set(blocks)) == len(blocks), "a retry sent the same rows under the same masks"


def test_products_outlive_the_coordinator(joined):
    script = READ + 'write(t(X[, 1:6]) %*% Z, "s")'
    expect.completes(joined.run(script, {}))
    sent = len(masked_lines(joined))
    joined.kill("coordinator-1")
    joined.command("start", "coordinator-1")

    expect.matches(joined.run(script, {}), s=DENSE.T @ Z)
    assert len(masked_lines(joined)) == sent

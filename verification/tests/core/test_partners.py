"""Models on the lenders' and the partners' columns together: refused by default, and run where the sites opt in."""

import json
import socket
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

from ...harness.cluster import eventually
from ..joined.consortium import DENSE, LENDERS, READ, ROWS, TABLES, U, W, X, Y, Z, joined_cluster, masked_lines
from ..joined.scripts import LOGISTIC, PCA, cg
from .. import expect, references

BLOCK_CG = cg(fitted="X[, 1:6] %*% p[1:6, ] + Z %*% p[7:10, ]")


@pytest.fixture(scope="module")
def joined(tmp_path_factory):
    with joined_cluster(tmp_path_factory.mktemp("joined")) as cluster:
        yield cluster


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
        yield lambda: eventually(lambda: not legal(), 30, "the site to announce its policy")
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
        assert any(
            line["job"] == later.job["id"] and line["what"] == "confirmation" for line in joined.boundary_log(site)
        )


def test_pca_with_two_partners(joined):
    outcome = joined.run(READ + "A = cbind(Z, X[, 1:6], U)" + PCA, {})
    expect.matches(outcome, **references.pca(np.hstack([Z, DENSE, U]), 2))


def test_centring_keeps_the_digits_of_a_large_mean(joined):
    outcome = joined.run(READ + 'A = cbind(X[, 1:6], read("dates"))' + PCA, {})
    expect.matches(outcome, **references.pca(np.hstack([DENSE, TABLES["dates"] - 1e9]), 2))


@pytest.mark.parametrize("product", ["t(D) %*% r", "t(r) %*% D", "(t(D * r) %*% cbind(D[, 1], w / w))[, 2]"])
def test_a_masked_product_that_is_all_rounding_is_refused(joined, product):
    script = READ + f'D = X[, 1:6]; r = read("residuals"); write({product}, "s")'
    expect.fails(joined.run(script, {}), "NUMERICALLY_UNSTABLE")


@pytest.mark.parametrize("product", ["t(a) %*% b", "t(b) %*% a", "sum(a * b)", "t(a * 2) %*% (b / 1024)"])
def test_so_is_one_whose_terms_cancel_only_as_doubles(joined, product):
    """NumPy gives 1 for the first, and exact arithmetic 1.035."""
    script = f'a = read("tenths"); b = read("trillions"); write(1 + {product}, "s")'
    expect.fails(joined.run(script, {}), "NUMERICALLY_UNSTABLE")


@pytest.mark.parametrize(
    "product",
    [
        "t(D) %*% (s + 1e12 - 1e12)",
        "t(D) %*% (s * 1e-300 * 1e-22 * 1e300 * 1e22)",
        "t(D * exp(w - 390) * exp(Z[, 1] / 9 + 380) * exp(-w - 390)) %*% D * 1e175",
    ],
)
def test_what_no_table_would_round_as_the_rows_do_is_refused(joined, product):
    script = READ + f'D = X[, 1:6]; s = cbind(X[, 1], Z[, 1]) %*% matrix(1, 2, 1); write({product}, "s")'
    expect.fails(joined.run(script, {}), "NUMERICALLY_UNSTABLE")


def test_a_lenders_weights_apply_to_a_partners_columns(joined):
    outcome = joined.run(READ + "A = cbind(X[, 1:6], Z)" + cg(weighted=True), {})
    expect.matches(outcome, beta=references.ridge(np.hstack([DENSE, Z]), Y, 1, W))


def test_a_lenders_filter_applies_to_a_partners_rows(joined):
    script = 'write(colMeans(removeEmpty(target = Z, margin = "rows", select = X[, 1] > 0)), "means")'
    expect.matches(joined.run(READ + script, {}), means=Z[X[:, 0] > 0].mean(axis=0, keepdims=True))


def test_a_covariance_of_single_columns(joined):
    outcome = joined.run(READ + 'write(cov(y, Z[, 3]), "c"); write(sum(w * y * U[, 1]), "s")', {})
    expect.matches(outcome, c=np.cov(Y[:, 0], Z[:, 2])[0, 1], s=np.sum(W * Y * U[:, :1]))


def test_a_residual_that_is_carried_across_the_split(joined):
    script = """
    a = matrix(0, 6, 1); b = matrix(0, 4, 1); r = y; D = X[, 1:6]
    for (i in 1:30) {
      da = 1e-6 * t(D) %*% r; db = 1e-6 * t(Z) %*% r
      a = a + da; b = b + db; r = r - D %*% da - Z %*% db
    }
    write(rbind(a, b), "beta")
    """
    both, beta = np.hstack([DENSE, Z]), np.zeros((10, 1))
    for _ in range(30):
        beta += 1e-6 * both.T @ (Y - both @ beta)
    expect.matches(joined.run(READ + script, {}), beta=beta)


def test_a_rare_pair_among_the_lenders_columns_does_not_stop_cg(joined):
    outcome = joined.run(READ + "A = cbind(X, Z)" + cg(), {})
    expect.matches(outcome, beta=references.ridge(np.hstack([X, Z]), Y, 1))
    expect.fails(joined.run(READ + "A = cbind(X, Z)" + PCA, {}), "TOO_FEW_ROWS")


@pytest.mark.parametrize(
    "product, code",
    [
        ('t(X[, 1:6]) %*% read("strangers")', "KEY_MISMATCH"),
        ('t(X[, 1:6]) %*% read("short")', "KEY_MISMATCH"),
        ('t(X[, 1:6]) %*% read("long")', "KEY_MISMATCH"),
        ('t(X[, 1:6]) %*% read("twice")', "KEY_MISMATCH"),
        ('colSums(read("twice"))', "KEY_MISMATCH"),
        ('t(read("doubled")) %*% Z', "KEY_MISMATCH"),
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
    assert not any(
        line["kind"] == "masked" and line["job"] == outcome.job["id"] for line in joined.boundary_log("west")
    )


@pytest.mark.parametrize(
    "script",
    [
        'x = X[, 1] * (X[, 7] == 0); s = sum(x) - t(x) %*% read("cleared")',
        'm = X[, 7] == 0; s = sum(X[, 1] * m) - sum(X[, 1] * m * (read("cleared") > 0))',
        'm = X[, 7] == 0; s = t(Z) %*% m - t(Z * read("cleared")) %*% m',
        'm = X[, 7] == 0; s = t(m) %*% (Z[, 1] - 7) - t(m) %*% ifelse(read("cleared") > 0, Z[, 1] - 7, 0)',
        's = t(X[, 8]) %*% (1 - read("cleared"))',
    ],
)
def test_a_partners_flag_may_not_part_a_few_rows_from_a_lenders_cohort(joined, script):
    """Each is wide at its own site. They differ in the last row, and the last pair share five rows at each lender."""
    outcome = joined.run(READ + script + '; write(s, "s")', {}, tolerance=1e-6)
    expect.fails(outcome, "TOO_FEW_ROWS")
    assert "one at the other site" in outcome.error["message"]


def test_a_clamp_that_is_level_on_all_but_one_of_a_lenders_cohort_gets_past_the_rules(joined):
    """The column has many values and no filter, so none of its sets of rows is counted. See docs/partners.md."""
    script = 'm = X[, 7] == 0; g = max(min(Z[, 1] + 20, 1e9 ^ (1 - read("cleared"))), 7)'
    outcome = joined.run(READ + script + '; write(t(m) %*% g - 7 * sum(m) - 13, "victim")', {}, tolerance=1e-6)
    expect.completes(outcome)
    assert outcome.outputs["victim"].item() == pytest.approx(Z[-1, 0])


def test_two_sparse_columns_meet_if_they_share_enough_rows(joined):
    script = READ + 'write(t(X[, 7:8]) %*% read("flagged"), "s")'
    price = explain(joined, script).body["estimate"]
    outcome = joined.run(script, {})
    expect.matches(outcome, s=X[:, 6:].T @ TABLES["flagged"])
    lines = masked_lines(joined, outcome.job["id"])
    assert {line["what"] for line in lines} == {"indicators", "bits", "block"}
    assert 1 < sum(line["bytes"] for line in lines) / price["masked_bytes"] < 3


@pytest.mark.parametrize(
    "columns, values, cohort, taken",
    [
        ("X[, 1:3], Z[, 1:2], Z[, 3] > 0", [X[:, :3], Z[:, :2], Z[:, 2:3] > 0], "X[, 1] > 0", X[:, :1] > 0),
        ("X[, 1:3], X[, 7], Z[, 1:2]", [X[:, :3], X[:, 6:7], Z[:, :2]], "Z[, 4] > 0", Z[:, 3:] > 0),
    ],
)
def test_a_model_on_one_sites_cohort_may_have_the_others_flags(joined, columns, values, cohort, taken):
    outcome = joined.run(READ + f"A = cbind({columns}); w = {cohort}" + cg(weighted=True), {})
    expect.matches(outcome, beta=references.ridge(np.hstack(values), Y, 1, taken.astype(float)))


@pytest.mark.parametrize("cohort", ["(X[, 1] > 0) & (Z[, 4] > 0)", "(X[, 1] > 0) * (Z[, 4] > 0)"])
def test_a_cohort_may_have_a_filter_at_each_site(joined, cohort):
    script = f'A = cbind(X[, 1:6], Z); w = {cohort}; write(sum(y * w) / sum(w), "mean")' + cg(weighted=True)
    taken = (X[:, :1] > 0) & (Z[:, 3:] > 0)
    beta = references.ridge(np.hstack([DENSE, Z]), Y, 1, taken.astype(float))
    expect.matches(joined.run(READ + script, {}), beta=beta, mean=Y[taken].mean())


def test_an_analyst_is_told_no_count_of_a_dataset_that_a_tiny_lender_withholds(joined):
    """The other lenders' counts, taken from a partner's, would give the tiny one's."""
    with joined.analyst() as api:
        listed = [dataset["name"] for dataset in api.request("GET", "/v1/datasets").body["datasets"]]
    assert "bureau" in listed and "lopsided" not in listed
    for script in ['nrow(read("lopsided"))', 't(read("lopsided")) %*% Z']:
        outcome = joined.run(READ + f'write({script}, "s")', {})
        expect.fails(outcome, "TOO_FEW_ROWS")
        assert not any(character.isdigit() for character in outcome.error["message"])


def test_a_slice_of_whole_lenders_meets_a_partners_columns(joined):
    outcome = joined.run(READ + 'A = cbind(X[, 1:6], Z)[2601:5000, ]; write(t(A[, 1:6]) %*% A[, 7:10], "s")', {})
    expect.matches(outcome, s=DENSE[2600:].T @ Z[2600:])


def test_strangers_at_a_partners_port_cannot_make_its_log_grow(joined):
    folder = joined.folder / "nodes" / "credit"
    partners = json.loads((folder / "config.json").read_text())["partners"]
    port = next(partner["port"] for partner in partners if partner["name"] == "credit")
    earlier = len((folder / "output.log").read_text())
    for _ in range(20):
        with socket.create_connection(("127.0.0.1", port), 30) as stranger:
            stranger.sendall(b"GET / HTTP/1.1\r\n\r\n")
            with suppress(ConnectionError):
                while stranger.recv(1024):
                    pass
    assert "caller" not in (folder / "output.log").read_text()[earlier:]


def test_a_poisson_model_is_refused_with_its_price(joined):
    outcome = joined.run(READ + "A = cbind(X, Z)" + LOGISTIC.replace("1 / (1 + exp(-A %*% b))", "exp(A %*% b)"), {})
    expect.fails(outcome, "CROSS_SITE_ROWS")
    assert "'exp'" in outcome.error["message"] and "80.0 kB" in outcome.error["message"]
    assert "one side's columns" in outcome.error["hint"]


def test_one_sites_refusal_to_opt_in_stops_even_a_stored_product(joined):
    script = READ + "A = cbind(X[, 1:6], Z)" + cg()
    expect.completes(joined.run(script, {}))
    sent = len(masked_lines(joined))
    with opted_out(joined, "south") as announced:
        # The coordinator has probably not heard yet, and then it is the site that has to refuse.
        expect.fails(joined.run(script, {}), "CROSS_SITE_ROWS")
        announced()
        outcome = joined.run(script, {})
        statistics = joined.run(READ + 'write(colSds(cbind(X, Z)), "s")', {})

    expect.fails(outcome, "CROSS_SITE_ROWS", line=4)
    for part in ("%*%", "'bureau' at credit", "if south opted in", "1.5 MB"):
        assert part in outcome.error["message"]
    expect.matches(statistics, s=np.hstack([X, Z]).std(axis=0, ddof=1, keepdims=True))
    assert len(masked_lines(joined)) == sent


def logit_on_bureau(rows="", loss="log(1 + exp(s)) - y * s") -> str:
    return f"""{READ}y = y > 0; {rows}
        A = cbind(scale(Z), matrix(1, rows = nrow(Z), cols = 1))
        b = matrix(0, rows = 5, cols = 1)
        for (i in 1:8) {{
          s = A %*% b; p = 1 / (1 + exp(-s))
          loss = mean({loss})
          b = b + solve(t(A) %*% (A * (p * (1 - p))), t(A) %*% (y - p))
        }}
        write(b, "beta"); write(loss, "loss")"""


@pytest.mark.parametrize("chosen", ["", "abs(Z[, 1]) < 1.5"])
def test_a_logit_on_a_partners_columns_needs_one_masked_product(joined, chosen):
    filters = f'k = {chosen}; Z = removeEmpty(target=Z, margin="rows", select=k); y = removeEmpty(target=y, margin="rows", select=k)'
    script = logit_on_bureau(filters if chosen else "")
    rows = np.abs(Z[:, 0]) < (1.5 if chosen else np.inf)
    a, y = references.with_ones(references.standardize(Z[rows])), (Y[rows] > 0).astype(float)
    beta, _ = references.newton(a, y, 0)
    outcome = joined.run(script, {})
    expect.matches(outcome, beta=beta, loss=np.array([[np.mean(np.log1p(np.exp(a @ beta)) - y * (a @ beta))]]))
    blocks = [line for line in masked_lines(joined, outcome.job["id"]) if line["what"] == "block"]
    assert sum(line["bytes"] for line in blocks) <= ROWS * (5 + 2) * 16


def test_a_logit_across_sites_is_refused_with_what_would_help(joined):
    with opted_out(joined, "south") as announced:
        announced()
        assert "It would run if south opted in" in joined.run(logit_on_bureau(), {}).error["message"]
    outcome = joined.run(logit_on_bureau(loss="-y * log(p) - (1 - y) * log(1 - p)"), {})
    expect.fails(outcome, "CROSS_SITE_ROWS")
    assert "log(1 + exp(s)) - y * s" in outcome.error["hint"]


def test_a_product_with_a_logarithm_sends_what_explain_says(joined):
    script = READ + 'write(t(X[, 1]) %*% log(Z ^ 2 + 2), "product")'
    price = explain(joined, script).body["estimate"]["masked_bytes"]

    job = expect.completes(joined.run(script, {})).job["id"]

    assert sum(line["bytes"] for line in masked_lines(joined, job)) == price

"""Files with text, dates and missing cells, from the folder to named results, folds and refusals."""

import json

import numpy as np
import pandas as pd
import pytest
from larkspur import connect

from ...harness.cluster import running_cluster
from ...harness.command import larkspur
from ..expect import completes, fails, matches

SIZES = {"lender-a": 6000, "lender-b": 3000, "lender-c": 1500}
READ = 'X = read("loans")\n'


@pytest.fixture(scope="module")
def loans():
    random = np.random.default_rng(1)
    n = sum(SIZES.values())
    frame = pd.DataFrame(
        {
            "key": np.arange(n) * 3,
            "income": np.where(random.random(n) < 0.1, np.nan, random.normal(50, 9, n)),
            "home": random.choice(["own", "rent, shared", None], n, p=[0.5, 0.4, 0.1]),
            "job": random.choice(["fixed", "temp"], n),
            "opened": pd.Timestamp("2020-01-01") + pd.to_timedelta(random.integers(0, 700, n), "D"),
            "bad": random.random(n) < 0.3,
            "age": random.normal(40, 8, n),
            "lender": np.repeat(list(SIZES), list(SIZES.values())),
        }
    )
    frame.loc[[7, 8, 9], "job"] = "astronaut"
    return frame


@pytest.fixture(scope="module")
def data(tmp_path_factory, loans):
    """The lenders' keys interleave, and their files differ in the order of columns and the mark of a missing cell."""
    folder = tmp_path_factory.mktemp("real")
    loans["key"] = np.random.default_rng(2).permutation(loans["key"])
    for lender, part in loans.groupby("lender"):
        (folder / lender).mkdir()
        part = part.drop(columns="lender")
        if lender == "lender-b":
            part[part.columns[::-1]].to_csv(folder / lender / "loans.csv", index=False)
        else:
            part.to_csv(folder / lender / "loans.csv", index=False, na_rep="NA")
        part[["age"]].to_csv(folder / lender / "ages.csv", index=False)
    (folder / "bureau").mkdir()
    loans[["key", "age"]].to_csv(folder / "bureau" / "scores.csv", index=False)
    return folder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, data):
    with running_cluster(tmp_path_factory.mktemp("run"), data, rtt_ms=1, allow_masked_joins=True) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def test_the_catalog_has_kinds_and_levels_but_no_rare_level(cluster):
    catalog = cluster.analyst().request("GET", "/v1/datasets").body
    schema = next(dataset["schema"] for dataset in catalog["datasets"] if dataset["name"] == "loans")
    assert [column["kind"] for column in schema] == ["number", "text", "text", "date", "boolean", "number"]
    assert schema[2]["levels"] == ["fixed", "temp", "(other)"]
    assert "astronaut" not in json.dumps(catalog)


NAMED = (
    READ
    + """
    late = X[, "opened"] >= "2021-01-01" & X[, "home"] == "rent, shared"
    F = removeEmpty(target=X[, list("bad", "age")], margin="rows", select=late)
    write(colMeans(F), "means")
    write(solve(t(F) %*% F, t(colSums(F))), "beta")
    write(table(X[, "home"], X[, "bad"] + 1, 2, 2), "counts")
    write(sum(is.na(X[, "income"])), "missing")
"""
)


def test_names_select_columns_and_reach_the_results(cluster, data, loans, tmp_path):
    chosen = loans[(loans.opened >= "2021-01-01") & (loans.home == "rent, shared")][["bad", "age"]].to_numpy(float)
    references = {
        "means": chosen.mean(0)[None],
        "beta": np.linalg.solve(chosen.T @ chosen, chosen.sum(0))[:, None],
        "counts": pd.crosstab(loans.home, loans.bad).to_numpy(float),
        "missing": np.array([[loans.income.isna().sum()]]),
    }
    outcome = cluster.run(NAMED, {})
    matches(outcome, **references)
    output = lambda name: cluster.analyst().request("GET", f"/v1/jobs/{outcome.job['id']}/outputs/{name}").body
    assert output("means")["col_names"] == output("beta")["row_names"] == ["bad", "age"]
    assert output("counts")["row_names"] == ["own", "rent, shared"]

    counts = connect(cluster.folder).run(NAMED).frame("counts")
    assert list(counts.index) == ["own", "rent, shared"]

    (tmp_path / "named.dml").write_text(NAMED)
    pooled = json.loads(larkspur("run", "--pooled", data, tmp_path / "named.dml", "--json", "-o", tmp_path).stdout)
    assert pooled["names"]["beta"]["rows"] == ["bad", "age"]
    for name, reference in references.items():
        np.testing.assert_allclose(np.loadtxt(pooled["files"][name], delimiter=",", ndmin=2), reference, rtol=1e-9)


@pytest.mark.parametrize("mistake", ['X[, "agee"]', 'X[, "job"] == "astronaut"', 'X[, "age"] == "own"'])
def test_an_unknown_name_or_level_is_a_script_error(cluster, mistake):
    fails(cluster.run(READ + f'write(sum({mistake}), "s")', {}), "SCRIPT_ERROR", line=2)


def test_folds_are_even_and_independent_of_other_seeds(cluster, loans):
    counts = completes(cluster.run(READ + 'write(table(fold(3, 1), fold(3, 2), 3, 3), "n")', {})).outputs["n"]
    assert counts.sum() == len(loans)
    assert np.abs(counts - len(loans) / 9).max() < 6 * np.sqrt(len(loans) / 9)


@pytest.mark.parametrize("keep", ["", "total = total + sum(few * X[, 'age']); if (total < 0) { stop('never') }"])
def test_folds_of_many_seeds_cannot_single_out_rows(cluster, keep):
    script = f"""{READ}few = fold(2, 0) == 1; total = 0
        for (seed in 1:10) {{ few = few * 0.5 + (fold(2, seed) == 1); {keep} }}
        write(total + sum(X[, "age"] * exp(few)), "s")"""
    outcome = cluster.run(script, {})
    fails(outcome, "TOO_FEW_ROWS")
    assert outcome.error["refusal"]["rule"] == "FINE_FOLDS"


@pytest.mark.parametrize(
    "aggregate",
    [
        "colSums(D)",
        "t(D) %*% D",
        't(D) %*% X[, "age"]',
        'sum(removeEmpty(target=X[, "age"], margin="rows", select=D[, 4]))',
    ],
)
def test_a_refusal_names_the_level(cluster, aggregate):
    outcome = cluster.run(READ + f'D = cbind(X[, "age"], toOneHot(X[, "job"], 3))\nwrite({aggregate}, "s")', {})
    fails(outcome, "TOO_FEW_ROWS", line=3)
    assert outcome.error["refusal"]["columns"] == [{"dataset": "loans", "column": "job", "level": "(other)"}]
    assert "level '(other)' of column 'job'" in outcome.error["message"]


def test_a_script_can_go_on_after_a_refusal_which_is_logged(cluster, loans):
    script = (
        READ
        + """n = matrix(0, 1, 3)
        for (j in 1:3) { count = sum(X[, "job"] == j); n[1, j] = ifRefused(count, -1) }
        write(n, "n")"""
    )
    outcome = cluster.run(script, {})
    matches(outcome, n=np.array([[(loans.job == "fixed").sum(), (loans.job == "temp").sum(), -1]]))
    assert outcome.stats["round_trips"] <= 2
    lines = [line for line in cluster.boundary_log("lender-a") if line.get("job") == outcome.job["id"]]
    assert any("FEW_ROWS_IN_CELL" in json.dumps(line) or "NEARLY_CONSTANT" in json.dumps(line) for line in lines)


def test_keys_matter_only_to_joins(cluster, loans):
    matches(cluster.run('write(mean(read("ages")), "m")', {}), m=np.array([[loans.age.mean()]]))
    keyless = cluster.run(READ + 'write(t(X[, "age"]) %*% read("ages"), "m")', {})
    fails(keyless, "KEY_MISMATCH")
    assert "no column 'key'" in keyless.error["message"]
    masked = cluster.run(READ + 'write(t(X[, "age"]) %*% read("scores"), "m")', {})
    fails(masked, "KEY_MISMATCH")
    assert "interleave" in masked.error["message"]


def test_a_publication_keeps_the_schema_and_reports_an_undeclared_level(cluster, loans, tmp_path):
    part = loans[loans.lender == "lender-a"].drop(columns="lender").iloc[:, ::-1]
    count = READ + 'write(sum(X[, "home"] == "own"), "n")'
    part.assign(job=part.job.mask(part.index == 20, "pirate")).to_csv(tmp_path / "loans.csv", index=False)
    refused = cluster.command("publish", "lender-a", tmp_path, check=False)
    assert (
        refused.returncode and "loans.csv: column 'job' is not one of the schema's levels in line 22" in refused.stderr
    )

    part[:-500].to_csv(tmp_path / "loans.csv", index=False)
    cluster.command("publish", "--allow-dropped-rows", "lender-a", tmp_path)
    matches(cluster.run(count, {}), n=np.array([[(loans.drop(part.index[-500:]).home == "own").sum()]]))

    larkspur("schema", tmp_path / "loans.csv")
    cluster.command("publish", "lender-a", tmp_path)
    differing = cluster.run(count, {})
    fails(differing, "SCRIPT_ERROR")
    assert "with different columns" in differing.error["message"]

"""Answers for two cohorts, or for two versions, must not differ by a few borrowers within a bin."""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
from numpy.testing import assert_allclose

from ...harness.cluster import running_cluster
from .books import cluster_of
from .test_library import POLICY, assert_matches_statsmodels

ROWS, NEW = 12000, 1000
SEGMENTED = POLICY | {"segments": {"loans": {"short": [1]}}}


def _loans():
    random, rows = np.random.default_rng(1665), ROWS + NEW
    loans = pd.DataFrame({"income": np.round(random.lognormal(10.5, 0.5, rows)), "debt": random.gamma(3, 1000, rows)})
    loans["short"] = (loans.index % 4 == 0).astype(int)
    loans["bad"] = (random.random(rows) < 0.2).astype(int)
    loans["home"] = random.choice(["own", "rent"], rows, p=[0.6, 0.4])
    # Of the 1,200 on boats, one has a short loan, and one is new.
    loans.loc[(loans.index % 10 == 1) & (loans.index < ROWS + 10) | (loans.index == 0), "home"] = "boat"
    return loans


LATER = _loans()
LOANS = LATER[:ROWS]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("parts")
    for site, rows in {"north": LOANS[:6000], "south": LOANS[6000:]}.items():
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / "loans.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(SEGMENTED))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def call(cluster, procedure, force=None, **args):
    outcome = cluster.run(f"library:{procedure}", {"data": "loans"} | args, force=force or {}, timeout=120)
    assert outcome.completed, outcome.error
    return outcome


def running_totals(cluster, column="income", **args):
    """The rows and the column's sum, up to each edge of the finest bins of debt."""
    outputs = call(cluster, "means", columns=column, by="debt", bins=1000, **args).outputs
    bins, means = np.split(outputs["bins"], 2)[0], np.split(outputs["means"], 2)[0]
    edges = [*bins[:-1, 1], np.inf]
    return pd.DataFrame({"rows": bins[:, 3], "total": bins[:, 3] * means[:, 0]}, index=edges).cumsum()


def edges_of_fit(cluster, **args):
    encoding = call(cluster, "prepare", columns="debt", label="bad", bins="1000", **args).outputs["model_encoding"]
    return np.split(encoding, 2)[0][:-1, 2]


def rows_between(edges, rows):
    return np.bincount(np.searchsorted(sorted(edges), rows.debt))


def bins_of_homes(cluster, **args):
    """For boat, own and rent, in the order of their codes."""
    lines = np.split(call(cluster, "means", columns="income", by="home", **args).outputs["bins"], 2)[0]
    return lines[np.argsort(lines[:, 9]), 10].tolist()


def assert_none_or_fifty(counts):
    assert len(counts) > 1 and all(count == 0 or count >= 50 for count in counts), counts


def test_a_segment_has_fifty_rows_in_each_bin_of_a_mean(cluster):
    everybody, long = running_totals(cluster), running_totals(cluster, where="short < 1")

    assert len(everybody) > 25 and len(long) >= 3 and set(long.index) <= set(everybody.index)
    assert_allclose(long.total, [LOANS.income[(LOANS.short == 0) & (LOANS.debt <= edge)].sum() for edge in long.index])
    assert_none_or_fifty(rows_between(long.index, LOANS[LOANS.short == 1]))


@pytest.mark.parametrize("args", [{"encodings": "1"}, {"encodings": "2", "classes": True}])
def test_the_bins_of_a_fit_part_no_row_of_a_segment(cluster, args):
    edges = edges_of_fit(cluster, where="short < 1", **args)
    assert_none_or_fifty(rows_between(edges, LOANS[LOANS.short == 1]))


def test_the_edges_of_many_cohorts_together_part_no_row_of_a_segment(cluster):
    cohorts = ["short < 1", "short >= 1", "short < 1 & fold(2, 0) == 1", "short < 1 & fold(3, 7) == 1"]
    edges = {edge for where in cohorts for edge in running_totals(cluster, where=where).index}
    assert_none_or_fifty(rows_between(edges, LOANS[LOANS.short == 1]))


def test_a_fold_has_fifty_rows_between_any_two_edges(cluster):
    others, own = (running_totals(cluster, where=f"fold(8, 7) {test} 1") for test in ("!=", "=="))
    known = (running_totals(cluster) - others).dropna().combine_first(own)
    assert_none_or_fifty(np.diff(known.rows, prepend=0))


@pytest.mark.parametrize("force", [{"gram": "scan", "rows": "keep"}, {"gram": "sites"}, {"planner": "naive"}])
def test_no_plan_gives_other_bins(cluster, force):
    assert_allclose(running_totals(cluster, where="short < 1", force=force), running_totals(cluster, where="short < 1"))


def test_a_level_with_one_row_in_a_segment_joins_the_largest(cluster):
    assert bins_of_homes(cluster) == [1, 2, 3]
    assert bins_of_homes(cluster, where="short < 1") == [1, 1, 2]


def test_no_bin_or_cohort_parts_an_appended_row(cluster, tmp_path):
    fit = {"data": "loans", "columns": "debt", "label": "income"}
    prepared = call(cluster, "prepare", encodings="1", bins="1000", **fit).job["id"]
    LATER[ROWS:].to_csv(tmp_path / "loans.csv", index_label="key")
    cluster.command("publish", "--append", "south", tmp_path)

    later = running_totals(cluster)
    assert later.rows.max() == ROWS + NEW
    assert_none_or_fifty(rows_between(later.index, LATER[ROWS:]))
    assert_none_or_fifty(rows_between(edges_of_fit(cluster, encodings="2", classes=True), LATER[ROWS:]))
    assert bins_of_homes(cluster) == [1, 1, 2]
    denied = cluster.run("library:means", {"data": "loans", "columns": "income", "where": "short >= 1 & fold(8, 7) == 1"}, timeout=120)
    assert (denied.error["refusal"]["rule"], denied.error["refusal"]["site"]) == ("SMALL_BATCH", "south")
    stale = cluster.run("library:ridge", fit | {"alpha": 0, "model": f"job:{prepared}"}, timeout=120)
    assert stale.error["refusal"]["rule"] == "FEW_NEW_ROWS"
    client = larkspur.connect(cluster.folder)
    assert_none_or_fifty(rows_between(client.histogram("loans", "debt", bins=1000).upper, LATER[ROWS:]))
    with pytest.raises(larkspur.errors.TooFewRows, match="'boat' and 'own' of 'home' cannot be kept apart"):
        larkspur.LogisticRegression(client=client).fit("loans", "bad", ["home"])


def test_a_scorecard_is_right_after_each_of_twelve_appends(cluster, tmp_path):
    model = larkspur.LogisticRegression(penalty=None, encoding="woe", client=larkspur.connect(cluster.folder))
    served = LATER[: model.client.count("loans")]
    for month in range(1, 13):
        new = LOANS.sample(1500, random_state=month).set_axis(range(month * 100_000, month * 100_000 + 1500))
        new.to_csv(tmp_path / "loans.csv", index_label="key")
        cluster.command("publish", "--append", "south", tmp_path)
        served = pd.concat([served, new])
        assert_matches_statsmodels(model.fit("loans", "bad", ["debt", "home"]), served)
        assert model.coef_.size == 2


def test_a_lenders_sums_for_two_sets_of_lenders_differ_by_no_few_rows(tmp_path):
    books = {"north": LOANS[:5000], "south": LOANS[5000:10000], "west": LOANS[10000:]}
    args = {"data": "loans", "columns": "income", "by": "debt", "bins": 1000}
    with cluster_of(tmp_path, books, SEGMENTED) as cluster:
        tables = [cluster.run("library:means", args, sites=["north", other], timeout=90) for other in ("south", "west")]

    edges = {edge for table in tables for edge in np.split(table.outputs["bins"], 2)[0][:-1, 1]}
    few = [rows for rows in rows_between(edges, books["north"]) if 0 < rows < 50]
    assert not few, f"north's sums give the total income of {len(few)} sets of under 50 rows"

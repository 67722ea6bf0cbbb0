"""A lender's old months move on to January's rows, and its last one waits, pooled with 30 new loans that no job may set apart."""

import json
from datetime import date

import larkspur
import numpy as np
import pandas as pd
import pytest

from ...harness.cluster import running_cluster
from .books import LIBRARY, write

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

DECEMBER, JANUARY = date(2024, 12, 31), date(2025, 1, 31)
RANDOM = np.random.default_rng(8900)
MONTHS = np.repeat([0, 1, 2, 3], [8000, 8000, 8000, 30])
RATES = RANDOM.uniform(2, 20, len(MONTHS))
LOANS = pd.DataFrame({"month": MONTHS, "rate": RATES, "bad": 1 * (RANDOM.random(len(MONTHS)) < RATES / 50)})
BOOKS = {DECEMBER: LOANS[MONTHS < 3], JANUARY: LOANS[(MONTHS == 3) | (RANDOM.random(len(MONTHS)) > 0.2)]}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dated")
    write(folder / "data" / "north", BOOKS[DECEMBER])
    policy = LIBRARY | {"segments": {"loans": {"month": [1, 2, 3, 4]}}, "outcomes": {"loans": ["bad"]}}
    (folder / "policy.json").write_text(json.dumps(policy))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json", as_of=DECEMBER) as cluster:
        model = larkspur.LogisticRegression(client=larkspur.connect(cluster.folder)).fit("loans", "bad", ["rate"])
        cluster.command("publish", "--allow-dropped-rows", "--as-of", JANUARY, "north", write(folder / "january", BOOKS[JANUARY]))
        yield model


def test_a_period_has_the_newest_rows_figures_or_none(model):
    with pytest.warns(UserWarning, match=r"newer rows at north \(read as of 2024-12-31\)"):
        found = model.monitor("loans", "bad", baseline="month < 1", by="month")
    assert list(found.index) == ["before 1", "1", "2", "3"] and found.attrs["dates"]["1", "rows"] == {"north": JANUARY}
    served = BOOKS[JANUARY].query("month == 1")
    assert (found.rows["1"], found.reason["1"]) == (len(served), "")
    assert found.default_rate["1"] == pytest.approx(served.bad.mean(), rel=1e-9)
    assert found.loc[["2", "3"]].drop(columns="reason").isna().all(axis=None)
    assert all(f"{name}: not served yet" in found.reason[month] for month in "23" for name in ("rows", "psi", "default_rate", "auc"))


def test_a_filter_leaves_no_line_for_a_period_outside_it(model):
    assert list(model.monitor("loans", "bad", baseline="month < 1", by="month", where="month >= 1 and month < 2").index) == ["1"]


def test_cutoffs_date_each_segment(model):
    found = model.cutoffs("loans", "bad", at=0.2, by="month").set_index("segment")
    assert found.attrs["as_of"] == {"north": "2024-12-31"}
    assert [own["north"] for own in found.attrs["as_of_each"].values()] == ["2025-01-31"] * 2 + ["2024-12-31"] * 2
    assert list(found.bad_rate.isna()) == list(found.reason.str.startswith("not served yet")) == [False, False, True, True]


@pytest.mark.filterwarnings("error")
def test_any_other_result_names_the_lenders_that_have_newer_rows(model):
    client, args = model.client, {"data": "loans", "columns": "rate"}
    assert client.count("loans") == len(BOOKS[JANUARY]) and client.run("library:count", args).newer_rows_at == []
    for call in (
        lambda: client.count("loans", where="month >= 3"),
        lambda: client.run("library:count", args | {"where": "month >= 3"}),
        lambda: larkspur.LogisticRegression(client=client).fit("loans", "bad", ["rate"], where="month < 3"),
    ):
        with pytest.warns(UserWarning, match="newer rows at north") as told:
            call()
        assert len(told) == 1

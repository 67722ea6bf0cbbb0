"""A model is reviewed before and after an ordinary month, at two large lenders and a small one that admit only the library.

The tests share one cluster, and run in order.
"""

import json
from contextlib import suppress

import larkspur
import pandas as pd
import pytest
from larkspur import errors

from ...harness.cluster import running_cluster
from ...harness.command import larkspur as command
from ..known.marks import known_issue
from .books import write
from .rolling_book import MONTH_ENDS, POLICY, RollingBook

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BOOK = RollingBook(250_000)
LARGE, SMALL = ["lender-1", "lender-2"], "lender-6"
DECEMBER, JANUARY = MONTH_ENDS[:2]


def export(folder, lender, day):
    return write(folder / lender, BOOK.export(lender, day)[["issued", "rate", "home", "bad"]])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("review")
    for lender in *LARGE, SMALL:
        export(folder / "data", lender, DECEMBER)
    (folder / "policy.json").write_text(json.dumps(POLICY | {"segments": {"loans": {"issued": ["2024-07-01", "2024-10-01"]}}}))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json", as_of=DECEMBER) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def model(cluster):
    client = larkspur.connect(cluster.folder).where_able()
    return larkspur.LogisticRegression(encoding="woe", client=client).fit("loans", "bad", ["rate", "home"])


@pytest.fixture(scope="module")
def january(cluster, model, tmp_path_factory):
    folder = tmp_path_factory.mktemp("january")
    for lender in *LARGE, SMALL:
        cluster.command("publish", "--allow-dropped-rows", "--as-of", JANUARY, lender, export(folder, lender, JANUARY))
    assert list(model.client.freshness("loans")["all"]) == [JANUARY, JANUARY, DECEMBER]


def test_an_index_that_is_refused_does_not_cost_the_default_rate(model):
    last = 'issued >= "2024-10-01"'
    found = model.monitor("loans", "bad", baseline='issued < "2024-07-01"', by="issued", where=last)
    assert found.attrs["left_out"] == [SMALL] and found.reason.item().startswith("psi home")
    assert found.default_rate.item() == pytest.approx(BOOK.pooled(dict.fromkeys(LARGE, DECEMBER)).query(last).bad.mean(), rel=1e-9)


@known_issue("K70: a score's bands need changed rows of each class", "refused after a month")
def test_a_model_still_gets_a_cutoff(model, january):
    found = None
    with suppress(errors.TooFewRows):
        found = model.cutoffs("loans", "bad")
    assert found is not None, "refused after a month"


def test_the_new_month_can_be_monitored(model, january):
    """The last segment has old loans too, and few of its defaults have changed. So its rows move on, and its default rate waits."""
    last = 'issued >= "2024-10-01"'
    found = model.monitor("loans", "bad", baseline='issued < "2024-07-01"', by="issued", where=last)
    dates = found.attrs["dates"]
    assert [dates["2024-10-01", "rows"][lender] for lender in LARGE] == [JANUARY, JANUARY], "the new month is not served"
    assert found.rows.item() == len(BOOK.pooled(dates["2024-10-01", "rows"]).query(last))
    assert found.default_rate.item() == pytest.approx(BOOK.pooled(dates["2024-10-01", "default_rate"]).query(last).bad.mean(), rel=1e-9)


def test_an_owner_scores_the_version_that_is_served_while_another_waits(cluster, model, january, tmp_path):
    model.save(tmp_path / "model.json")
    command("score", cluster.folder / "nodes" / SMALL / "config.json", tmp_path / "model.json", "loans", "--out", tmp_path / "scores.csv")
    assert list(pd.read_csv(tmp_path / "scores.csv").key) == list(BOOK.export(SMALL, DECEMBER).index)

"""A model is reviewed before and after an ordinary month, at two large lenders and a small one that admit only the library.

The tests share one cluster, and run in order.
"""

import copy
import json
import re

import larkspur
import pandas as pd
import pytest
from larkspur import errors
from sklearn.metrics import roc_auc_score

from ...harness.cluster import running_cluster
from ...harness.command import larkspur as command
from .books import write
from .rolling_book import MONTH_ENDS, POLICY, RollingBook

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

BOOK = RollingBook(250_000)
LARGE, SMALL = ["lender-1", "lender-2"], "lender-6"
DECEMBER, JANUARY = MONTH_ENDS[:2]


def export(folder, lender, day):
    """The branches have all but closed since July, so that their loans share a bin with all the others."""
    loans = BOOK.export(lender, day)[["issued", "rate", "home", "purpose", "amount", "bad"]]
    is_of_branch = loans.index % (loans.issued < "2024-07-01").map({True: 2, False: 400}) == 0
    return write(folder / lender, loans.assign(channel=is_of_branch.map({True: "branch", False: "web"})))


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
def card(cluster):
    """Its weddings are 0.5% of the loans, and so too few among those that change in a month."""
    return larkspur.LogisticRegression(encoding="woe", client=larkspur.connect(cluster.folder)).fit("loans", "bad", ["rate", "home", "purpose"])


@pytest.fixture(scope="module")
def scored(card, january):
    rows = BOOK.pooled(dict(card.client.freshness("loans")["all"]))
    return rows.assign(p=card.predict_proba(rows)[:, 1])


@pytest.fixture(scope="module")
def january(cluster, model, card, tmp_path_factory):
    folder = tmp_path_factory.mktemp("january")
    for lender in *LARGE, SMALL:
        cluster.command("publish", "--allow-dropped-rows", "--as-of", JANUARY, lender, export(folder, lender, JANUARY))
    assert list(model.client.freshness("loans")["all"]) == [JANUARY, JANUARY, DECEMBER]


def test_an_index_that_is_refused_does_not_cost_the_default_rate(cluster):
    client = larkspur.connect(cluster.folder).where_able()
    model = larkspur.LogisticRegression(encoding="woe", client=client).fit("loans", "bad", ["rate", "channel"])
    last = 'issued >= "2024-10-01"'
    found = model.monitor("loans", "bad", baseline='issued < "2024-07-01"', by="issued", where=last)
    assert found.attrs["left_out"] == [SMALL] and "psi channel: " in found.reason.item()
    assert found.default_rate.item() == pytest.approx(BOOK.pooled(dict.fromkeys(LARGE, DECEMBER)).query(last).bad.mean(), rel=1e-9)


def test_a_check_objects_to_a_cohort_that_a_fit_is_refused_for(model):
    client, where = model.client._strict(), 'issued < "2024-07-01"'
    with pytest.raises(errors.TooFewRows):
        larkspur.LogisticRegression(client=client).fit("loans", "bad", ["rate"], where=where)
    assert [(one.part, one.sites) for one in client.check("loans", "bad", ["rate"], where=where).obstacles] == [("bad", [SMALL])]
    assert client.check("loans", "bad", ["rate"]) and client.check("loans", "amount", ["rate"], where=where)


def test_a_predicted_rate_is_estimated_where_a_segment_has_a_thin_bin(card):
    last = 'issued >= "2024-10-01"'
    large = copy.copy(card)
    large.client = card.client.without(SMALL)
    found = large.monitor("loans", "bad", baseline='issued < "2024-07-01"', by="issued", where=last)
    rate = card.predict_proba(BOOK.pooled(dict.fromkeys(LARGE, DECEMBER)).query(last))[:, 1].mean()
    assert found.predicted_rate.item() == pytest.approx(rate, rel=0.05)
    assert abs(found.predicted_rate.item() - rate) <= float(re.search(r"off by at most ([\d.]+)", found.reason.item())[1])


@pytest.mark.parametrize("exposure", [None, "amount"])
def test_a_scorecard_still_gets_its_cutoffs(card, scored, exposure):
    found = card.cutoffs("loans", "bad", exposure=exposure)
    assert len(found) >= 4
    for line in found.itertuples():
        approved = scored[scored.p <= line.cutoff]
        loss = (approved.p * (approved.amount if exposure else 1)).sum()
        assert abs(line.approval_rate - len(approved) / len(scored)) <= line.approval_rate_error
        assert abs(line.bad_rate - approved.bad.mean()) <= line.bad_rate_error
        assert abs(line.expected_loss - loss) <= line.expected_loss_error
        assert line.Index == 0 or line.expected_loss == pytest.approx(loss, rel=0.05), "the next test has the lowest"
        assert not exposure or abs(line.exposure - approved.amount.sum()) <= line.exposure_error


def test_the_lowest_cutoffs_loss_is_as_near_as_the_others(card, scored):
    line = card.cutoffs("loans", "bad").iloc[0]
    assert line.expected_loss == pytest.approx(scored.p[scored.p <= line.cutoff].sum(), rel=0.05), "the lowest band"


def test_and_its_validation(card, scored):
    found, auc = card.validate("loans", "bad"), roc_auc_score(scored.bad, scored.p)
    assert (found.rows, found.events) == (len(scored), scored.bad.sum())
    assert found.auc_bounds[0] <= auc <= found.auc_bounds[1] and found.auc == pytest.approx(auc, abs=0.008)


def test_the_new_month_can_be_monitored(model, january):
    """The last segment has old loans too, and few of its defaults have changed. So its rows move on, and its default rate waits."""
    last = 'issued >= "2024-10-01"'
    found = model.monitor("loans", "bad", baseline='issued < "2024-07-01"', by="issued", where=last)
    dates = found.attrs["dates"]
    assert [dates["2024-10-01", "rows"][lender] for lender in LARGE] == [JANUARY, JANUARY], "the new month is not served"
    assert found.rows.item() == len(BOOK.pooled(dates["2024-10-01", "rows"]).query(last))
    assert pd.isna(found.default_rate.item()) and "default_rate: not served yet" in found.reason.item()
    assert DECEMBER in dates["2024-10-01", "default_rate"].values() and found.attrs["left_out"] == [SMALL]


def test_an_owner_scores_the_version_that_is_served_while_another_waits(cluster, model, january, tmp_path):
    model.save(tmp_path / "model.json")
    command("score", cluster.folder / "nodes" / SMALL / "config.json", tmp_path / "model.json", "loans", "--out", tmp_path / "scores.csv")
    assert list(pd.read_csv(tmp_path / "scores.csv").key) == list(BOOK.export(SMALL, DECEMBER).index)

"""Three lenders with no dates, whose views and books wait. The tests share one cluster, and run in order."""

from itertools import count

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge, errors

from ...harness.command import larkspur as command
from .books import LIBRARY, cluster_of, write
from .test_one_version import after_each

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

RANDOM = np.random.default_rng(9200)
LONG = 'term == "long"'


def loans(first, rows, months=(0, 1), long=0.5, rate=10):
    rates = RANDOM.normal(rate, 3, rows).round(2)
    columns = {"month": RANDOM.choice(months, rows), "term": np.where(RANDOM.random(rows) < long, "long", "short"), "rate": rates}
    book = pd.DataFrame(columns | {"bad": 1 * (RANDOM.random(rows) < rates / 40)}, index=range(first, first + rows))
    return book.assign(late=book.bad.where(book.month == 0))


BOOKS = {"north": loans(0, 6000), "able": loans(10_000, 3000), "thin": loans(20_000, 3200)}
BOOKS["thin"].loc[BOOKS["thin"].query(f"{LONG} and bad == 1").index[20:], "bad"] = 0
# It has too few long loans for the view by term, and makes its lender larger than the thin one.
LATER = pd.concat([BOOKS["able"], loans(15_000, 1000, long=0.01, rate=20)])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    policy = LIBRARY | {"segments": {"loans": {"term": [], "month": [1, 2]}}}
    with cluster_of(tmp_path_factory.mktemp("older"), BOOKS, policy) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture
def publish(cluster, tmp_path):
    return lambda lender, rows: cluster.command("publish", "--allow-dropped-rows", lender, write(tmp_path, rows)).stdout


def test_a_month_without_outcomes_costs_only_the_figures_that_need_them(client):
    model = LogisticRegression(client=client).fit("loans", "late", ["rate"], where="month < 1")
    found = model.monitor("loans", "late", baseline="month < 1", by="month", bins=4)
    assert found.psi.notna().all() and list(found.default_rate.isna()) == [False, True] and "missing values" in found.reason["1"]
    assert list(model.cutoffs("loans", "late", at=0.25, by="month").bad_rate.isna()) == [False, True]


def test_the_lender_that_cannot_answer_is_found_on_the_version_that_answers(client, publish):
    assert "by term: still serving" in publish("able", LATER)
    with pytest.warns(UserWarning, match="newer rows at able"):
        model = LogisticRegression(client=client.where_able()).fit("loans", "bad", ["rate"], where=LONG)
    assert model.left_out_ == ["thin"]


def test_the_command_names_the_lenders_that_have_newer_rows(cluster, tmp_path):
    def told(*args):
        return command("run", "--dir", cluster.folder, "library:count", "data=loans", "columns=rate", *args, "-o", tmp_path).stderr

    assert "There are newer rows at able, which this job did not read." in told(f"where={LONG}")
    assert "newer rows" not in told()


def test_a_fit_starts_again_if_its_jobs_read_two_versions_and_the_catalog_looks_the_same(client, publish):
    exports = [LATER, BOOKS["able"]]
    model = Ridge(client=after_each(client, "run", lambda _: exports and publish("able", exports.pop()))).fit("loans", "bad", ["rate"])
    assert model.provenance_["versions"] == {held.site: held.version for held in client.datasets()["loans"].federation_map}


def test_a_fit_starts_again_if_a_lender_goes_back_to_a_version_that_still_answers(client, publish):
    jobs = count()
    model = Ridge(client=after_each(client, "run", lambda _: next(jobs) == 0 and publish("able", BOOKS["able"])))
    assert model.fit("loans", "bad", ["rate"]).provenance_["rows"] == sum(map(len, BOOKS.values()))


def test_a_month_that_waits_with_a_lenders_whole_book_has_no_figure(client, publish):
    model = LogisticRegression(client=client).fit("loans", "bad", ["rate"])
    publish("north", pd.concat([BOOKS["north"], new := loans(7000, 2000, months=[2])]))
    assert "whole book: still serving" in publish("thin", pd.concat([BOOKS["thin"], loans(25_000, 20, months=[2])]))
    options = {"baseline": "month < 1", "by": "month", "where": "month >= 2", "bins": 4}
    line = model.monitor("loans", "bad", **options).loc["2"]
    assert line.drop("reason").isna().all() and "default_rate: not served yet: there are newer rows at thin" in line.reason

    model.client = client.where_able()
    found = model.monitor("loans", "bad", **options)
    assert found.attrs["left_out"] == ["thin"] and found.default_rate["2"] == pytest.approx(new.bad.mean(), rel=1e-9)


def test_a_check_that_is_resumed_still_objects(cluster, client):
    call = "loans", "bad", ["min(rate, 12)"]
    cluster.command("cut", "north")
    try:
        with pytest.raises(errors.SiteUnreachable) as outage:
            client.wait_for_sites(1).check(*call)
    finally:
        cluster.command("heal", "north")
    assert [one.part for one in outage.value.resume(120).obstacles] == ["min(rate, 12)"]

"""Joins on linked borrowers, under the library, against a pooled left join. The tests share one cluster, and run in order."""

import larkspur
import pandas as pd
import pytest
from larkspur import errors
from numpy.testing import assert_allclose
from sklearn.decomposition import PCA
from sklearn.linear_model import LogisticRegression, Ridge

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur as command
from .real_keys import BUREAU, EVERYONE, LENDERS, SCORES, left_join, loans_of, write, write_policy

OWN, THEIRS = ["amount", "age"], ["s0", "s1"]
COLUMNS = OWN + [f"bureau.{name}" for name in THEIRS]
SHARING = {"north": "open", "south": "private", "west": "open"}


@pytest.fixture(scope="module")
def rows():
    return {"loans": {lender: loans_of(lender, size) for lender, size in LENDERS.items()}, "bureau": BUREAU.loc[:23_999]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, rows):
    folder = tmp_path_factory.mktemp("keys")
    for lender, loans in rows["loans"].items():
        write(folder / "data" / lender, loans=loans)
    write(folder / "data" / "credit", bureau=rows["bureau"])
    policy = write_policy(folder / "policy.json", shares_borrowers_with={})
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=policy) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


def borrowers_sent(cluster, site):
    lines = cluster.boundary_log(site)
    return sum(line["cells"] for line in lines if line["kind"] == "borrowers" and line["what"] == "borrowers")


def filled(rows, columns, lenders=LENDERS):
    joined = left_join({lender: rows["loans"][lender] for lender in lenders}, rows["bureau"])
    return joined, joined[columns].fillna(joined[columns].mean())


def assert_ridge(client, rows, lenders=LENDERS):
    joined, columns = filled(rows, OWN + THEIRS, lenders)
    model = larkspur.Ridge(client=client).fit("loans", "margin", COLUMNS)
    # After a partner's append, the misses take the fill that it has certified.
    columns = joined[OWN + THEIRS].fillna(client.usable("bureau", THEIRS).fill.dropna()).fillna(columns)
    assert_allclose(model.coef_, Ridge().fit(columns, joined.margin).coef_, rtol=1e-9, atol=1e-12)


def test_without_the_opt_in_a_join_names_the_setting_and_no_borrower_moves(cluster, client):
    with pytest.raises(errors.KeyMismatch) as refusal:
        larkspur.Ridge(client=client).fit("loans", "margin", COLUMNS)
    assert "shares_borrowers_with" in refusal.value.hint
    assert {line["to"] for lender in LENDERS for line in cluster.boundary_log(lender)} == {"coordinator-1"}


def test_a_joined_ridge_is_that_of_a_left_join(cluster, client, rows):
    for lender, mode in SHARING.items():
        write_policy(cluster.folder / "nodes" / lender / "policy.json", shares_borrowers_with={"credit": mode})
    eventually(lambda: "bureau" in client.datasets(), 300, "the links")

    assert client.datasets()["loans"].columns == [*OWN, "margin", "bad"]
    assert client.datasets()["bureau"].columns[-1] == "found"
    assert_ridge(client, rows)


def test_the_audit_lists_the_borrowers_apart(cluster):
    assert borrowers_sent(cluster, "north") == LENDERS["north"]
    report = command("audit", cluster.nodes["north"]["boundary_log"]).stdout
    assert "Sent to credit for linking: 7,000 borrowers" in report


def test_so_are_pca_the_partners_logit_and_a_fit_on_those_who_were_found(client, rows):
    joined, columns = filled(rows, OWN + THEIRS)
    components = larkspur.PCA(2, client=client).fit("loans", columns=COLUMNS)
    pooled = PCA(2).fit((columns - columns.mean()) / columns.std(ddof=0))
    assert_allclose(components.explained_variance_ratio_, pooled.explained_variance_ratio_, rtol=1e-9)

    logit = larkspur.LogisticRegression(penalty=None, client=client).fit("bureau", "loans.bad", THEIRS)
    exact = LogisticRegression(C=1e300, solver="newton-cholesky", tol=1e-14).fit(columns[THEIRS], joined.bad)
    assert_allclose(logit.coef_, exact.coef_, rtol=1e-9, atol=1e-10)

    found = joined[joined.found == 1]
    model = larkspur.Ridge(client=client).fit("loans", "margin", COLUMNS, where="bureau.found")
    assert_allclose(model.coef_, Ridge().fit(found[OWN + THEIRS], found.margin).coef_, rtol=1e-9, atol=1e-12)


def test_many_columns_with_gaps_can_be_fitted_and_correlated(client, rows):
    joined, columns = filled(rows, OWN + SCORES)
    model = larkspur.Ridge(client=client).fit("loans", "margin", OWN + [f"bureau.{name}" for name in SCORES])
    assert_allclose(model.coef_, Ridge().fit(columns, joined.margin).coef_, rtol=1e-9, atol=1e-12)

    found = client.correlation("loans", ["margin", "bureau.s0", "bureau.s1"])
    assert_allclose(found, joined[["margin", "s0", "s1"]].corr(), rtol=1e-9)


def test_a_job_may_leave_out_a_lender_even_one_that_is_down(cluster, client, rows):
    cluster.kill("south")
    assert_ridge(client.without("south"), rows, ["north", "west"])
    joined, _ = filled(rows, THEIRS, ["north", "west"])
    assert client.without("south").means("bureau", "s0").s0.item() == pytest.approx(joined.s0.mean(), rel=1e-9)
    cluster.command("start", "south")


@pytest.mark.parametrize(("lender", "people"), [("west", slice(20_000, 28_000)), ("south", slice(28_000, 34_000))])
def test_an_append_links_only_that_lender_again(cluster, client, rows, tmp_path, lender, people):
    eventually(lambda: cluster.is_ready(lender), 120, "the lender")
    before = borrowers_sent(cluster, "north")
    added = loans_of(lender, 4000, first=10_000, among=people)
    cluster.command("publish", "--append", lender, write(tmp_path / "more", loans=added))
    rows["loans"][lender] = pd.concat([rows["loans"][lender], added])

    assert_ridge(client, rows)
    assert borrowers_sent(cluster, "north") == before


def test_the_partners_append_turns_misses_into_hits(cluster, client, rows, tmp_path):
    cluster.command("publish", "--append", "credit", write(tmp_path / "more", bureau=BUREAU.loc[24_000:]))
    rows["bureau"] = BUREAU

    assert_ridge(client, rows)


def test_a_lender_may_drop_rows(cluster, client, rows, tmp_path):
    kept = pd.concat([rows["loans"]["north"][700:], loans_of("north", 4000, first=10_000, among=slice(34_000, None))])
    cluster.command("publish", "--allow-dropped-rows", "north", write(tmp_path / "next", loans=kept))
    rows["loans"]["north"] = kept

    assert_ridge(client, rows)


def test_a_partners_file_with_a_borrower_twice_is_refused_by_line(cluster, tmp_path):
    twice = pd.concat([BUREAU, BUREAU[:1]])
    refused = cluster.command("publish", "credit", write(tmp_path / "twice", bureau=twice), check=False)
    assert f"repeats an earlier borrower in line {len(twice) + 1}" in refused.stderr
    assert EVERYONE.borrower[0] not in refused.stderr

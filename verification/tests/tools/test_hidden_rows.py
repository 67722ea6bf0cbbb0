"""Rows that are few in one segment cannot be counted in any, though they may be most of a bin."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors

from ..known.marks import known_issue
from .books import LIBRARY, cluster_of


def _loans(random, term, rows, shares):
    def rates(shares):
        parts = [random.uniform(2, 9, rows), np.full(rows, 9.9), random.uniform(10.01, 15, rows)]
        return np.choose(random.choice(3, rows, p=shares), parts).round(2)

    fewer = [0.22, 0.01, 0.77] if term == "long" else [0.02, 0.21, 0.77]
    months = random.choice([12, 36, 60], rows, p=[0.015, 0.685, 0.3])
    return pd.DataFrame({"term": term, "rate": rates(shares), "months": months, "fee": rates(fewer)})


def _books():
    """Over half of the long loans' rates are under 9.9, and about twenty of each lender's short ones."""
    random = np.random.default_rng(3)
    books = {}
    for first, site in enumerate(["north", "south"]):
        both = [_loans(random, "long", 9000, [0.55, 0.05, 0.4]), _loans(random, "short", 1000, [0.02, 0.58, 0.4])]
        books[site] = pd.concat(both).set_axis(range(first * 10_000, (first + 1) * 10_000))
    for loans in books.values():
        few = np.where(loans.term == "long", 0.15, 0.02)
        for name, others in {"capped": (2, 9), "floored": (11, 15)}.items():
            loans[name] = np.where(random.random(10_000) < few, random.uniform(*others, 10_000).round(2), 9.9)
    return books


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with cluster_of(tmp_path_factory.mktemp("hidden"), _books(), LIBRARY) as cluster:
        yield larkspur.connect(cluster.folder)


def assert_quartiles_are_near_or_not_given(client):
    loans = pd.concat(_books().values())
    for term, exact in loans.groupby("term").rate.quantile(0.25).items():
        found = client.quantiles("loans", "rate", 0.25, where=f'term == "{term}"').iloc[0]
        assert found.lower <= exact <= found.upper and not abs(found.value - exact) > 0.2


def test_one_segments_commonest_value_is_not_given_for_anothers_quartile(client):
    assert_quartiles_are_near_or_not_given(client)


def test_nor_is_it_where_the_threshold_is_higher(tmp_path):
    with cluster_of(tmp_path, _books(), LIBRARY | {"threshold": 200, "fold_seeds": []}) as cluster:
        assert_quartiles_are_near_or_not_given(larkspur.connect(cluster.folder))


@known_issue("C46: a bin's commonest value is that of all the segments", symptom="the short loans' quartile is withheld")
def test_a_segments_own_commonest_value_is_its_quartile(client):
    quartile = client.quantiles("loans", "rate", 0.25, where='term == "short"').value.item()
    assert not np.isnan(quartile), "the short loans' quartile is withheld"
    assert quartile == 9.9


@pytest.mark.parametrize("column, tail", [("capped", 0.05), ("floored", 0.95)])
def test_the_commonest_value_is_the_median_and_no_quantile_of_a_hidden_tail(client, column, tail):
    found = client.quantiles("loans", column, [tail, 0.5, 1 - tail], where='term == "long"')
    np.testing.assert_array_equal(found.value, [np.nan, 9.9, 9.9])


@pytest.mark.parametrize("column", ["rate", "fee"])
def test_the_shift_that_they_hide_is_not_reported_as_none(client, column):
    with pytest.raises(errors.TooFewRows, match="too few rows to divide it"):
        client.psi("loans", column, expected='term == "long"', actual='term == "short"')


def test_a_rare_value_beside_a_common_one_hides_nothing(client):
    assert client.quantiles("loans", "months", 0.5).value.item() == 36
    assert client.psi("loans", "months", expected='term == "long"', actual='term == "short"').psi < 0.01


def test_a_hint_says_what_the_policy_must_declare_for_it(client):
    with pytest.raises(errors.ScriptError, match="== 2'.*`derived`"):
        larkspur.LogisticRegression(client=client).fit("loans", "months", ["rate"])
    with pytest.raises(errors.PolicyDenied, match="cannot test site"):
        client.count("loans", where='site("north")')

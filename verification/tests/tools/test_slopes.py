"""Slopes of columns that depend on each other, exactly or nearly, or beside a large intercept. The sites admit only the library."""

from contextlib import suppress
from fractions import Fraction

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import LogisticRegression, Ridge, errors
from numpy.linalg import norm
from scipy.special import expit

from .books import LIBRARY, cluster_of

ROWS = 4000
OFFSETS = range(7, 12)
ITEMS = [f"item{number}" for number in range(12)]
BOTH_METHODS = pytest.mark.parametrize("weight", [None, "one"], ids=["from X'X", "by Newton's method"])


def _loans() -> pd.DataFrame:
    random, row = np.random.default_rng(5500), np.arange(ROWS)
    x, z, noise = random.normal(size=(3, ROWS))
    net, interest = np.round(2000 * (5 + x)), random.uniform(10, 900, ROWS).round(2)
    gross, y = (net + interest).round(2), 1 * (noise < x)
    loans = pd.DataFrame({"x": x, "z": z, "y": y, "t": x + noise, "net": net, "interest": interest, "gross": gross})
    loans[ITEMS] = random.gamma(2, 300, (ROWS, len(ITEMS))).round(2)
    loans[["assets", "stock"]] = (7e7 * np.exp(random.normal(size=(ROWS, 2)) / 2)).round(2)
    loans[["low", "middle", "high"]] = np.eye(3)[random.choice(3, ROWS, p=[0.2, 0.3, 0.5])]
    whole = loans.assets.round() + net
    tier = pd.Series(np.array([1, 2, 2, 3])[row % 4] * 1e5 / 7)
    tiers = {"tier": tier, "nudged_tier": np.nextafter(tier, np.where(y == 1, np.inf, tier))}
    return loans.assign(
        **{f"off{digits}": gross + y / 10**digits for digits in OFFSETS},
        term=random.choice(["long", "short"], ROWS),
        **{f"some_{name}": loans[name].mask(row // 8 % 2 == 0) for name in ("gross", "net", "interest")},
        **{f"part_{name}": loans[name].mask(y * (row % 2) == 1) for name in ("net", "interest")},
        part_sum=(net + interest) / np.where(y * (row % 2) == 1, np.nan, 1),
        nudged=np.where(y == 1, np.nextafter(gross, np.inf), gross),
        opened=1.7e9 + 1e6 * x,
        closed=1.7e9 + 1e6 * x + y * 2.0**-22,
        faint=np.nextafter(loans.assets, np.where(random.random(ROWS) < 0.47 + 0.06 * y, np.inf, 0)),
        seldom=np.nextafter(whole, np.where(y * (row < 60) == 1, np.inf, whole)),
        whole_assets=loans.assets.round(),
        **tiers,
        **{f"some_{name}": column.mask(row // 4 % 5 == 0) for name, column in tiers.items()},
        one=1,
        counted=1 * (row // 4 % 7 > 0),
        twice=2 * net,
        monthly=gross / 12,
        micros=interest * 1e6,
        dollars=gross * 1.0873,
        shifted=interest * 1.8 + 32.5,
        spent=loans[ITEMS].sum(axis=1),
        wealth=(loans.assets + loans.stock + loans.low).round(2),
        near=x + z / 3e4,
        large=loans.t + 1e9,
        tenth=0.1,
        odd=row % 2 / 10,
        pairs=row // 2 % 2 / 10,
    )


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    books = {"north": LOANS[: ROWS // 2], "south": LOANS[ROWS // 2 :]}
    with cluster_of(tmp_path_factory.mktemp("slopes"), books, LIBRARY | {"weights": {"loans": ["one", "counted"]}}) as cluster:
        yield larkspur.connect(cluster.folder)


def exact_slopes(columns, label, alpha, loans=LOANS):
    """A ridge's, in fractions, from the stored doubles."""
    rows = np.vectorize(Fraction, otypes=[object])(loans[[*columns, "one", label]].to_numpy(dtype=float))
    system = rows[:, :-1].T @ rows
    for i in range(len(columns)):
        system[i, i] += Fraction(alpha)
    for i in range(len(system)):
        pivot = system[i] / system[i, i]
        system -= np.outer(system[:, i], pivot)
        system[i] = pivot
    return system[:-1, -1].astype(float)


def assert_ridge_is_exact(client, columns, label, alpha=1, tolerance=1e-9, weight=None):
    model = Ridge(alpha, tolerance=tolerance, client=client).fit("loans", label, columns, sample_weight=weight)
    wanted = exact_slopes(columns, label, alpha)
    error = norm(model.coef_ - wanted) / norm(wanted)
    assert error <= tolerance
    assert error <= model.result_.estimated_error["slopes"] <= tolerance


@pytest.mark.parametrize("digits", OFFSETS)
def test_a_total_that_is_a_little_off_is_solved_as_it_stands_or_refused(client, digits):
    columns = [f"off{digits}", "net", "interest"]
    with suppress(errors.NumericallyUnstable):
        assert_ridge_is_exact(client, columns, "t")
    assert_ridge_is_exact(client, columns, "t", tolerance=1e-4)


@BOTH_METHODS
def test_a_large_intercept_does_not_hide_the_error_of_the_slopes(client, weight):
    with suppress(errors.NumericallyUnstable):
        assert_ridge_is_exact(client, ["x", "near"], "large", alpha=0, weight=weight)
    assert_ridge_is_exact(client, ["x", "z"], "large", weight=weight)


@BOTH_METHODS
@pytest.mark.parametrize("label", ["tenth", "odd"], ids=["constant", "unrelated"])
def test_slopes_that_are_zero_are_not_refused_as_rounding(client, label, weight):
    model = Ridge(client=client).fit("loans", label, ["pairs"], sample_weight=weight)
    assert model.coef_ == [0] and model.intercept_ == pytest.approx(LOANS[label].mean(), rel=1e-12)


@BOTH_METHODS
def test_slopes_that_a_penalty_makes_tiny_are_not_taken_for_zero(client, weight):
    assert_ridge_is_exact(client, ["x", "z"], "t", alpha=1e19, weight=weight)


RELATIONS = {
    "twice": {"net": 2},
    "monthly": {"gross": 1 / 12},
    "micros": {"interest": 1e6},
    "dollars": {"gross": 1.0873},
    "shifted": {"interest": 1.8},
    "low": {"middle": -1, "high": -1},
    "gross": {"net": 1, "interest": 1},
    "spent": dict.fromkeys(ITEMS, 1),
    "wealth": {"assets": 1, "stock": 1, "low": 1},
}
"""Each column follows from those multiples of others, and a constant."""

LAST_PLACES = {
    "closed": {"opened": 1},
    "nudged": {"net": 1, "interest": 1},
    "faint": {"assets": 1},
    "nudged_tier": {"tier": 1},
    "some_nudged_tier": {"some_tier": 1},
}
"""These differ from them by a last place that tells of the label. Half the tiers are at their mean, as a fill is."""

IN_CENTS = {"gross", "wealth"}


def assert_follows(model, column, multiples, weight=None):
    """The reference fits the other columns and, in place of this one, what exact arithmetic leaves of it."""
    loans = LOANS[LOANS[weight or "one"] > 0]
    others, present = [*multiples, "z"], loans[column].notna()
    cells = loans.loc[present, [column, *multiples]].to_numpy()
    cells = np.vectorize(lambda cell: Fraction(str(cell) if column in IN_CENTS else cell), otypes=[object])(cells)
    left = cells[:, 0] - cells[:, 1:] @ [Fraction(multiple) for multiple in multiples.values()]
    rows = loans[[*others, "one"]].assign(left=pd.Series(left - left.mean(), loans.index[present], dtype=float))
    design = (rows - rows.mean()).fillna(0).assign(one=1).to_numpy()

    to_slopes = np.eye(len(others) + 1, len(others) + 2, k=-1)
    to_slopes[:, -1] = [1, *(-multiple for multiple in multiples.values()), 0]
    penalty, w, ridge = to_slopes.T @ to_slopes, np.zeros(len(others) + 2), isinstance(model, Ridge)
    for _ in range(12):
        mean = design @ w if ridge else expit(design @ w)
        curvature = loans.one.to_numpy() if ridge else mean * (1 - mean)
        w += np.linalg.solve(design.T * curvature @ design + penalty, design.T @ (loans.y - mean) - penalty @ w)
    model.fit("loans", "y", [column, *others], sample_weight=weight)
    assert norm(model.coef_ - to_slopes @ w) < 1e-9 * norm(model.coef_)


@pytest.mark.parametrize("kind", [Ridge, LogisticRegression])
@pytest.mark.parametrize("column", RELATIONS | LAST_PLACES)
def test_columns_that_depend_have_the_slopes_of_exact_arithmetic(client, kind, column):
    assert_follows(kind(client=client), column, (RELATIONS | LAST_PLACES)[column])


def test_so_do_filled_ones_among_rows_of_no_weight(client):
    assert_follows(Ridge(client=client), "some_nudged_tier", {"some_tier": 1}, "counted")


def test_medians_that_lie_at_the_means_keep_their_last_places(client):
    columns = ["some_nudged_tier", "some_tier"]
    with suppress(errors.NumericallyUnstable):
        model = Ridge(impute="median", client=client).fit("loans", "y", columns)
        wanted = exact_slopes(columns, "y", 1, model.preprocess(LOANS).assign(one=1, y=LOANS.y))
        assert norm(model.coef_ - wanted) < 1e-9 * norm(wanted)


@pytest.mark.parametrize("kind", [Ridge, LogisticRegression])
def test_last_places_that_a_site_will_not_sum_are_not_left_out(client, kind):
    with suppress(errors.NumericallyUnstable):
        assert_follows(kind(client=client), "seldom", {"whole_assets": 1, "net": 1})


def test_a_total_in_cents_that_is_missing_with_its_parts_can_be_cross_validated(client):
    """Each fold's job fills the gaps with means of its own, which are rounded."""
    columns = ["some_gross", "some_net", "some_interest"]
    found = larkspur.cross_validate(LogisticRegression(impute="mean", client=client), "loans", "y", columns, cv=5)
    for model in found.estimators:
        total, *parts = model.summary().coefficient[columns]
        assert total == pytest.approx(sum(parts), rel=1e-9, abs=0)


def test_so_can_a_computed_total_whose_gaps_tell_of_the_label(client):
    model, columns = LogisticRegression(impute="mean", client=client), ["part_sum", "part_net", "part_interest"]
    found = larkspur.cross_validate(model, "loans", "y", columns, cv=5)
    for fold, fitted in enumerate(found.estimators, 1):
        model.fit("loans", "y", columns, where=f"fold(5, 0) != {fold}")
        assert norm(fitted.coef_ - model.coef_) < 1e-9 * norm(model.coef_)
    assert_follows(model, "part_sum", {"part_net": 1, "part_interest": 1})

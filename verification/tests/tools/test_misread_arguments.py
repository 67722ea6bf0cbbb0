"""A procedure's arguments mean what they seem to, or are refused, at sites that admit any script too."""

from fractions import Fraction

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import errors
from numpy.testing import assert_allclose

from .books import ANY_SCRIPT, cluster_of

ROWS = 4000
OWN = "#@ data: dataset\n#@ x: column\n"


def _loans():
    random = np.random.default_rng(2213)
    loans = pd.DataFrame({"income": random.lognormal(15.4, 0.4, ROWS).round(), "ltv": random.random(ROWS).round(3)})
    loans["secured"], loans["term"] = random.integers(0, 2, ROWS), random.choice(["6 months", "120 months"], ROWS)
    loans["born"] = pd.Timestamp("1970-01-01") + pd.to_timedelta(random.integers(0, 4000, ROWS), "D")
    return loans.assign(margin=(3 * loans.ltv - loans.secured + loans.income**2 / 2e13 + random.normal(size=ROWS)).round(3))


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    books = {"north": LOANS[: ROWS // 2], "south": LOANS[ROWS // 2 :]}
    with cluster_of(tmp_path_factory.mktemp("misread"), books, ANY_SCRIPT) as cluster:
        yield larkspur.connect(cluster.folder)


def call(client, procedure, **args):
    return client.run(f"library:{procedure}", {"data": "loans", "columns": "ltv"} | args)


@pytest.mark.parametrize(
    "where",
    [
        *("born < 19750601", "19750601 <= born", "born < 197506", "born < 1975", "born < 1975.0", "fillna(born, 0) < 1975"),
        *("born + 365 < 19750601", "born - 30 * secured < 197506", "floor(ltv + born) >= 1975"),
    ],
)
def test_a_date_without_quotes_is_refused(client, where):
    with pytest.raises(ValueError, match="in quotes"):
        client.count("loans", where=where)
    with pytest.raises(errors.ScriptError, match="in quotes"):
        call(client, "count", where=where)


@pytest.mark.parametrize("born", ["born", "fillna(born, 0)"])
def test_a_date_whose_days_look_like_a_year_is_taken(client, born):
    assert client.count("loans", where=f'{born} < "1975-06-01"') == (LOANS.born < "1975-06-01").sum()


def test_a_moved_date_is_a_date_and_the_days_between_two_are_a_number(client):
    due = LOANS.born + pd.to_timedelta(2100 * LOANS.secured, "D")
    assert client.count("loans", where='born + 2100 * secured < "1975-06-01"') == (due < "1975-06-01").sum()
    assert client.count("loans", where="born + 2100 * secured - born > 2000") == LOANS.secured.sum()


@pytest.mark.parametrize(
    ("procedure", "args"),
    [
        ("means", {"columns": "term"}),
        ("pca_eigen", {"columns": "ltv:born"}),
        ("ridge_cg", {"label": "term"}),
        ("logistic_descent", {"columns": "term", "label": "secured"}),
        ("validate", {"columns": "term", "label": "secured"}),
        ("validate", {"weight": "term", "label": "secured"}),
        *(("prepare", {role: "term"}) for role in ("label", "weight", "offset")),
    ],
)
def test_the_library_takes_no_text_for_a_number(client, procedure, args):
    with pytest.raises(errors.ScriptError, match="not a number"):
        call(client, procedure, **args)


def test_a_procedure_of_ones_own_takes_text_only_as_text(client):
    args = {"data": "loans", "x": "term"}
    with pytest.raises(errors.ScriptError, match="column 'term' is text"):
        client.run(OWN + 'write(mean($x ^ 2), "moment")', args)
    assert client.run(OWN + 'write(sum($x == "6 months"), "n")', args)["n"] == (LOANS.term == "6 months").sum()


@pytest.mark.parametrize(
    "script", ["# see loan_kinds.md\nm = mean($x)", "x_kinds = 1\nm = mean($x)", "m = mean($x) + $w_kinds", "m = mean($x_bases)"]
)
def test_only_an_arguments_own_kinds_give_its_codes(client, script):
    with pytest.raises(errors.ScriptError, match="column 'term' is text"):
        client.run(f'{OWN}#@ w: column\n{script}\nwrite(m, "m")', {"data": "loans", "x": "term", "w": "ltv"})


def test_a_misspelt_site_is_refused(client):
    assert call(client, "count", where='!site("north")')["rows"] == ROWS // 2
    with pytest.raises(errors.ScriptError, match="a site 'nort'"):
        call(client, "count", where='!site("nort")')


@pytest.mark.parametrize("power", [1, 1.5, 2])
def test_a_large_column_does_not_end_conjugate_gradient_early(client, power):
    X = np.column_stack([LOANS.income**power, LOANS.ltv, LOANS.secured])
    norms = np.linalg.norm(X, axis=0)
    expected = np.linalg.solve((X / norms).T @ (X / norms) + np.diag(norms**-2), (X / norms).T @ LOANS.margin) / norms
    found = call(client, "ridge_cg", columns=f"income ^ {power}, ltv, secured", label="margin", reg=1)
    assert_allclose(found["beta"][:, 0], expected, rtol=1e-9)


def exact_ridge(X, y, reg=1):
    rows = np.vectorize(Fraction)(np.column_stack([*X, y]).astype(float))
    system = rows[:, :-1].T @ rows + reg * np.eye(len(X), len(X) + 1, dtype=object)
    for i in range(len(X)):
        pivot = system[i] / system[i, i]
        system -= np.outer(system[:, i], pivot)
        system[i] = pivot
    return system[:, -1].astype(float)


def test_an_amount_is_fitted_beside_all_the_levels_of_two_columns(client):
    columns = ["income / 1000", "secured", "secured == 0", 'term == "6 months"', 'term == "120 months"']
    label = "income / 1e6 + ltv - 0.5"
    found = call(client, "ridge_cg", columns=", ".join(columns), label=label, reg=1)
    assert_allclose(found["beta"][:, 0], exact_ridge([LOANS.eval(column) for column in columns], LOANS.eval(label)), rtol=1e-9)


def test_standardized_columns_that_nearly_agree_are_not_taken_for_flags(client):
    near = ["ltv", "ltv + secured / 1e7"]
    columns = ["income / 1000", *(f"({column}) / {float(np.sqrt(np.mean(LOANS.eval(column) ** 2)))!r}" for column in near)]
    found = call(client, "ridge_cg", columns=", ".join(columns), label="margin", reg=100)
    assert_allclose(found["beta"][:, 0], exact_ridge([LOANS.eval(column) for column in columns], LOANS.margin, 100), rtol=1e-9)


def test_large_columns_that_depend_on_each_other_get_no_wrong_shares(client):
    with pytest.raises(errors.NumericallyUnstable):
        call(client, "ridge_cg", columns="income, 3 * income, ltv", label="margin", reg=1)

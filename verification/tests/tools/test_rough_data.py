"""Summaries, expressions and models against pandas, on gaps, infinities, far codes and small cohorts."""

import warnings
from contextlib import suppress
from pathlib import Path

import larkspur
import numpy as np
import pytest
from larkspur import GLM, PCA, LogisticRegression, Ridge, errors
from larkspur._coding import coded_columns
from larkspur._selection import Selection
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import log_expit, log_ndtr
from sklearn.metrics import r2_score, roc_auc_score

from ...harness.cluster import running_cluster
from . import rough
from .ranking import assert_ranks
from .rough import LOANS

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

ROUGH = ["log_debt", "ratio", "high_code", "both_codes", "gappy", "score"]
SMALL = "age == 20"
COHORTS = {None: LOANS, "age < 23": LOANS[LOANS.age < 23], SMALL: LOANS[LOANS.age == 20]}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rough")
    rough.write(folder / "data")
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        yield larkspur.connect(cluster.folder)
        assert cluster.failed_audits() == {}


def finite(values):
    return values.replace([np.inf, -np.inf], np.nan)


def members(values, table):
    """The rows of each interval. The lowest holds -inf."""
    return [
        ((values > row.lower) | (row.lower == -np.inf)) & (values <= row.upper) | (values.isna() & ("missing" in label))
        for label, row in table.iterrows()
    ]


def test_a_dataset_with_other_keys_is_refused_by_every_tool(client):
    for call in (
        lambda: client.describe("loans", ["bureau.score"]),
        lambda: client.histogram("loans", "bureau"),
        lambda: client.means("loans", ["bureau.score * 2"]),
        lambda: Ridge(client=client).fit("loans", "bureau.score", ["x"]),
    ):
        with pytest.raises(errors.KeyMismatch, match="give 'bureau' as the dataset"):
            call()
    assert client.means("loans", ["cards.debt"])["cards.debt"].item() == pytest.approx(7 * LOANS.ltv.mean(), rel=1e-9)


@pytest.mark.parametrize(
    "where, rows",
    [
        ("paid", LOANS.paid),
        ("not paid", ~LOANS.paid),
        ("not not paid", LOANS.paid),
        ("paid and age > 30", LOANS.paid & (LOANS.age > 30)),
        ("paid | age > 50", LOANS.paid | (LOANS.age > 50)),
        ("~(paid & age > 30)", ~(LOANS.paid & (LOANS.age > 30))),
        ("not (paid or age > 50)", ~(LOANS.paid | (LOANS.age > 50))),
        ("gappy", LOANS.gappy > 0),
        ("gappy != 1", LOANS.gappy != 1),
        ("ratio > 5", LOANS.ratio > 5),
        ("50 / debt > 5", finite(LOANS.ratio) > 5),
        ("notna(log(debt))", LOANS.debt > 0),
        ("~(x > 0) * age > 40", ~(LOANS.x > 0) * LOANS.age > 40),
        ("x > 1 / 3 and debt < 1e10 * 1e10", LOANS.x > 1 / 3),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_filter_takes_the_rows_that_pandas_does(client, where, rows):
    assert client.count("loans", where=where) == rows.sum()


def test_a_label_takes_a_missing_flag_for_no_event_only_if_it_says_so(client):
    with pytest.raises(errors.ScriptError, match="not known in every row, since paid has missing values"):
        client.woe("loans", "x", "paid or age > 50")
    table = client.woe("loans", "x", "(notna(paid) and paid) or age > 50").table
    assert table.events.sum() == (LOANS.paid | (LOANS.age > 50)).sum()


def test_an_expression_is_the_same_in_pandas_at_home_and_at_the_sites(client):
    expected = {
        "ltv // 0.1": np.floor(LOANS.ltv / 0.1),
        "ltv % 0.5 + ltv % 0.1": sum(LOANS.ltv - np.floor(LOANS.ltv / step) * step for step in (0.5, 0.1)),
        "(age - 40) // 7": (LOANS.age - 40) // 7,
        "(age - 40) % -7": (LOANS.age - 40) % -7,
        "age // gappy": finite(LOANS.age // LOANS.gappy),
        "age % gappy": LOANS.age % LOANS.gappy,
        "ltv ** gappy": (LOANS.ltv**LOANS.gappy).mask(LOANS.gappy.isna()),
        "log(debt)": finite(LOANS.log_debt),
        "sqrt(x)": np.sqrt(LOANS.x),
        "fillna(log(debt), -1)": finite(LOANS.log_debt).fillna(-1),
        "isna(50 / debt)": LOANS.debt == 0,
        "min(50 / debt, 10)": LOANS.ratio.clip(upper=10),
        "max(gappy, 1)": LOANS.gappy.clip(lower=1),
        "~isna(gappy) * age": ~LOANS.gappy.isna() * LOANS.age,
        "paid * age": LOANS.paid.astype("Float64").astype(float) * LOANS.age,
        "paid and gappy": LOANS.paid.fillna(False) & (LOANS.gappy > 0),
        "isna(home)": LOANS.home == "N/A",
        'home == "None"': LOANS.home == "None",
    }
    at_sites, selection = client.means("loans", list(expected)), Selection(client.datasets(), "loans")
    for text, values in expected.items():
        term, values = selection.variable(text).term, values.astype(float)
        assert_allclose(term.values(coded_columns(LOANS, term.columns(), {})), values, rtol=1e-12, err_msg=text)
        assert at_sites[text].item() == pytest.approx(values.mean(), rel=1e-9), text
    with pytest.raises(ValueError, match="put the comparison in brackets"):
        client.count("loans", where="~age > 40")


def test_ones_own_cells_are_missing_where_a_sites_would_be(client):
    model = LogisticRegression(client=client).fit("loans", "y", ["home", "gappy"])
    rows = {"home": [None, np.nan, "N/A", "null", " #n/a", "None"], "gappy": [None, "?", "NULL", ".", "None", np.nan]}
    *missing, level = model.decision_function(rows)
    assert_allclose(missing, missing[0], rtol=1e-12)
    assert abs(level - missing[0]) > 0.5


def test_one_column_does_not_stand_in_for_another(client):
    rows = LOANS[:5].assign(**{"cards.debt": 1.0, "rate": 1.0})
    model = Ridge(client=client).fit("loans", "x", ["cards.debt", "int.rate"])
    for name in ("cards.debt", "int.rate"):
        with pytest.raises(ValueError, match=f"lack the column '{name}'"):
            model.predict(rows.drop(columns=name))


@pytest.mark.parametrize("column", ROUGH)
def test_bins_hold_every_row(client, column):
    table = client.woe("loans", column, "y").table
    assert len(table) > 2 and table["count"].sum() == len(LOANS)
    assert_array_equal(table.events, [LOANS.y[rows].sum() for rows in members(LOANS[column], table)])
    table = client.histogram("loans", column, where=SMALL)
    assert table["count"].sum() == len(COHORTS[SMALL])
    assert_array_equal(table["count"], [rows.sum() for rows in members(COHORTS[SMALL][column], table)])


@pytest.mark.parametrize("where", COHORTS)
def test_a_description_is_that_of_pandas_or_is_withheld(client, where):
    for name, row in client.describe("loans", ROUGH, where=where).iterrows():
        column = COHORTS[where][name]
        exact = {"count": column.count(), "missing": column.isna().sum()}
        for measure, value in (exact | {one: column.agg(one) for one in ("mean", "std", "min", "max")}).items():
            is_withheld = measure in row.withheld.split(", ")
            assert is_withheld or row[measure] == pytest.approx(value, rel=1e-9), (name, measure)
        assert where is not None or name == "score" or "mean" not in row.withheld
        assert where is not None or "50%" not in row.withheld
        for share in (0.25, 0.5, 0.75):
            value, near = row[f"{share:.0%}"], np.clip([share - row.resolution, share + row.resolution], 0, 1)
            least, most = np.quantile(column.dropna(), near, method="nearest")
            assert np.isnan(value) or least - 0.2 <= value <= most + 0.2, (name, share)


@pytest.mark.parametrize("column", ROUGH[:4])
def test_quantiles_are_near_those_of_pandas_or_are_not_given(client, column):
    shares = np.arange(201) / 200
    found = client.quantiles("loans", column, shares)
    lower, upper = (np.quantile(LOANS[column], shares, method=method) for method in ("lower", "higher"))
    assert (found.lower <= lower).all() and (upper <= found.upper).all()
    assert found.value[0.5] == pytest.approx(LOANS[column].median(), abs=0.05)
    ordinary = (abs(lower) < 100) & (abs(upper) < 100)
    assert not (abs(found.value[ordinary]) > 1000).any()
    assert np.isnan(found.value[0.0]) or found.value[0.0] == lower[0]


def test_missing_cells_that_may_not_be_counted_are_not_ranked_as_high_values(client):
    found, exact = client.quantiles("loans", "uneven"), LOANS.uneven.quantile([0.25, 0.5, 0.75])
    assert exact.between(found.lower, found.upper).all()
    assert_allclose(found.value, exact, atol=0.1)
    model = Ridge(client=client).fit("loans", "ltv", ["uneven"])
    assert model.preprocess({"uneven": [np.nan]}).uneven.item() == pytest.approx(exact[0.5], abs=0.1)


@pytest.mark.parametrize("column", ["apart", "sparse", "heap", "-heap", "steps"])
def test_quantiles_hold_where_the_lenders_values_differ(client, column):
    found, exact = client.quantiles("loans", column), LOANS.eval(column, engine="python").quantile([0.25, 0.5, 0.75])
    assert exact.between(found.lower, found.upper).all()
    assert_allclose(found.value, exact, atol=0.1)


def test_a_fill_holds_where_the_lenders_values_differ(client):
    model = Ridge(client=client).fit("loans", "ltv", ["apart"])
    assert model.preprocess({"apart": [np.nan]}).apart.item() == pytest.approx(LOANS.apart.median(), abs=0.1)


def test_no_measure_passes_over_rows_that_infinities_leave_without_a_score(client):
    model = LogisticRegression(client=client).fit("loans", "y", ["ratio", "log_debt"], where="debt > 0")
    model.coef_ = np.ones((1, 2))
    for measure in (model.score, model.log_likelihood):
        with pytest.raises(errors.ScriptError, match="infinite values"):
            measure("loans", "y")


def test_a_model_that_an_earlier_client_saved_gives_the_scores_that_it_gave(client):
    """The file has no `short_names_`, and the figures are that client's, which took N/A for a level at home."""
    model = larkspur.load(Path(__file__).with_name("earlier_model.json"), client)
    rows = LOANS.assign(**{"cards.debt": LOANS.ltv * 7})[LOANS.home != "N/A"]
    scores = model.decision_function(rows)
    earlier = [-0.5120916444847643, -0.5053454527025097, 0.8350797941173345]
    assert_allclose([scores[0], scores.mean(), scores.std()], earlier, rtol=1e-12)
    assert model.score("loans", "y") == pytest.approx(0.696, rel=1e-9)
    assert model.impute == "auto"
    with pytest.raises(ValueError, match="lack the column 'cards.debt'"):
        model.predict(LOANS)


def test_a_model_saved_without_short_names_still_takes_them(client, tmp_path):
    model = Ridge(client=client).fit("cards", "debt", ["loans.x"])
    expected = model.predict({"x": [1.0, 2.0]})
    del model.short_names_
    model.save(tmp_path / "model")
    assert_array_equal(larkspur.load(tmp_path / "model").predict({"x": [1.0, 2.0]}), expected)


def test_an_infinity_spoils_only_the_mean_of_its_own_bin(client):
    found = client.means("loans", ["ratio"], by="debt > 0")
    assert_allclose(found.ratio, LOANS.ratio.groupby(LOANS.debt > 0).mean().fillna(np.inf), rtol=1e-9)


@pytest.mark.parametrize("column", ["log_debt", "ratio"])
def test_a_score_with_infinities_is_validated(client, column):
    found = client.validate("loans", column, "y")
    assert (found.rows, found.events) == (len(LOANS), LOANS.y.sum())
    assert found.auc_bounds[0] <= roc_auc_score(LOANS.y, LOANS[column].rank()) <= found.auc_bounds[1]


def test_a_model_says_what_to_do_about_infinities(client):
    with pytest.raises(errors.ScriptError, match=r'(?s)has infinite values.*"\(ratio\) / 1"'):
        Ridge(client=client).fit("loans", "x", ["ratio"])
    model = Ridge(client=client).fit("loans", "x", ["(ratio) / 1"])
    assert_allclose(model.preprocess(LOANS).iloc[:, 0], finite(LOANS.ratio).fillna(finite(LOANS.ratio).mean()))
    with pytest.raises(errors.ScriptError, match="the label 'log_debt' has infinite values"):
        Ridge(client=client).fit("loans", "log_debt", ["x"])


def test_a_mean_that_is_withheld_is_not_replaced_by_the_median(client):
    with pytest.raises(errors.TooFewRows, match="gaps of 'score' cannot be filled with its mean"):
        Ridge(impute="mean", client=client).fit("loans", "x", ["score"])


@pytest.mark.parametrize("impute", ["auto", "median"])
def test_a_fill_that_cannot_be_learned_is_asked_for(client, impute):
    with pytest.raises(errors.TooFewRows, match="Give impute=<a number>"):
        Ridge(impute=impute, client=client).fit("loans", "x", ["score"], where=SMALL)
    model = Ridge(impute=impute, client=client).fit("loans", "x", ["score"])
    assert model.preprocess({"score": [np.nan]}).score.item() == pytest.approx(LOANS.score.median(), abs=1)


@pytest.mark.parametrize(
    "model, label, where",
    [(LogisticRegression(impute=None), "y", "age < 50"), (Ridge(impute="median"), "x + ltv", SMALL)],
    ids=["by choice", "in a small cohort"],
)
def test_a_model_without_a_fill_scores_no_missing_cell(client, tmp_path, model, label, where):
    model.set_params(client=client).fit("loans", label, ["x + 0 * gappy"], where=f"notna(gappy) and {where}")
    model.save(tmp_path / "model")
    model = larkspur.load(tmp_path / "model", client)
    assert np.isfinite(model.decision_function(LOANS.dropna(subset="gappy"))).all()
    assert model.score("loans", label, where="notna(gappy)") > 0
    with pytest.raises(ValueError, match="nothing to fill them with"):
        model.predict(LOANS)
    for measure in (model.validate, model.score):
        with pytest.raises(errors.ScriptError, match="nothing to fill them with"):
            measure("loans", label)


@pytest.mark.parametrize(
    "link, logs",
    [
        ("logit", lambda s: (log_expit(s), log_expit(-s))),
        ("probit", lambda s: (log_ndtr(s), log_ndtr(-s))),
        ("cloglog", lambda s: (np.log(-np.expm1(-np.exp(s))), -np.exp(s))),
    ],
)
def test_the_log_likelihood_holds_far_in_the_tails(client, link, logs):
    model = GLM("binomial", link, client=client).fit("loans", "y", ["balance"], where="age < 56")
    each = np.where(LOANS.y, *logs(model.decision_function(LOANS)))
    assert model.log_likelihood("loans", "y") == pytest.approx(each.sum(), rel=1e-9)
    found = model.validate("loans", "y", where="age < 58")
    assert found.log_loss == pytest.approx(-each[LOANS.age < 58].mean(), rel=1e-9)


@pytest.mark.parametrize("column", ["income", "x + 6 * (age >= 40)", "1 + (age >= 40)", "income * (debt > 0)"])
def test_stability_shows_a_shift_of_any_size(client, column):
    found = client.psi("loans", column, expected="age < 40", actual="age >= 40")
    values, young = LOANS.eval(column, engine="python"), LOANS.age < 40
    counts = [[rows[young].sum(), rows[~young].sum()] for rows in members(values, found.table)]
    assert_array_equal(found.table[["expected_count", "actual_count"]], counts)
    assert found.psi > 1


def test_stability_is_not_zero_for_want_of_bins(client):
    with pytest.raises(errors.TooFewRows, match="too few rows to divide it"):
        client.psi("loans", "stray_income", expected="age < 40", actual="age >= 40")
    with pytest.raises(errors.TooFewRows, match="holds 100%"):
        client.psi("loans", "x", expected=SMALL, actual="age > 20")
    with pytest.raises(errors.TooFewRows, match="holds 3.%"):
        client.psi("loans", "x", expected="age < 24", actual="age >= 24")
    assert client.psi("loans", "x", expected="age < 24", actual="age >= 24", bins=4).psi < 0.05
    assert client.psi("loans", "0 * x", expected=SMALL, actual="age > 20").psi == 0


@pytest.mark.parametrize("column, bins", [("product", 10), ("apart + 2 * (apart > 0.3) * (age >= 40)", [-5])])
def test_stability_is_not_zero_for_a_shift_that_a_few_rows_keep_within_one_bin(client, column, bins):
    try:
        assert client.psi("loans", column, expected="age < 40", actual="age >= 40").psi > 0.25
    except errors.TooFewRows as refusal:
        assert "too few rows to divide it" in refusal.message
    assert client.psi("loans", column, expected="age < 30", actual="30 <= age < 40", bins=bins).psi < 0.05


@pytest.mark.parametrize(
    "model, message",
    [
        (LogisticRegression(penalty="l2", l1_ratio=0.9), 'needs penalty="elasticnet"'),
        (LogisticRegression(penalty="l1", l1_ratio=0.5), 'needs penalty="elasticnet"'),
        (LogisticRegression(penalty=None, C=0.1), "penalty is None"),
        (LogisticRegression(monotonic=True), 'needs encoding="woe"'),
        (LogisticRegression(bins={"x": [0, 1]}), "bins for 'x'"),
        (LogisticRegression(missing_indicator="no"), "True or False"),
        (LogisticRegression(impute=True), "impute"),
        (GLM("poisson", power=1.2), 'needs family="tweedie"'),
        (PCA(), "takes no label"),
    ],
    ids=repr,
)
def test_a_parameter_that_would_be_passed_over_is_refused(client, model, message):
    with pytest.raises(ValueError, match=message):
        model.set_params(client=client).fit("loans", "y", ["x"])


def test_rare_levels_are_pooled_under_weights_of_evidence_too(client):
    model = LogisticRegression(encoding="woe", min_frequency=0.2545, client=client).fit("loans", "y", ["home"])
    shares = LOANS.home.value_counts(normalize=True)
    assert max(shares["own"], shares["None"]) < 0.2545 < shares["rent"]
    own, none, rent = model.preprocess({"home": ["own", "None", "rent"]}).home
    assert own == none != rent


def test_a_scorecards_parts_add_up_with_an_offset(client):
    card = LogisticRegression(client=client).fit("loans", "y", ["x"], offset="ltv").scorecard()
    assert_allclose(card.base + card.breakdown(LOANS).sum(axis=1), card.score(LOANS), rtol=1e-12)
    assert list(card.table.column) == ["x", "x", "ltv"]
    assert list(card.table.bin) == ["for each unit", "if missing", "for each unit"]


def test_a_weight_of_one_changes_no_standard_error(client):
    plain, weighted = (
        Ridge(1e4, client=client).fit("loans", "y", ["x", "ltv"], sample_weight=weight).summary()
        for weight in (None, "1 + 0 * x")
    )
    assert_allclose(plain[["coefficient", "std_error"]], weighted[["coefficient", "std_error"]], rtol=1e-9)


@pytest.fixture
def without_hessian(monkeypatch):
    prepare = larkspur._estimator.Estimator._prepare
    monkeypatch.setattr(
        larkspur._estimator.Estimator, "_prepare", lambda *given: prepare(*given)._replace(pairs_are_common=False)
    )


def test_a_fit_without_a_hessian_refuses_columns_that_depend_on_each_other(client, without_hessian):
    with pytest.raises(errors.NumericallyUnstable, match="depend on others"):
        LogisticRegression(penalty=None, client=client).fit("loans", "y", ["x", "home", "ltv", "2 * x + ltv"])


def test_a_fit_without_a_hessian_is_exact_for_a_label_far_from_zero(client, without_hessian):
    columns = ["x", "x + ltv", "x + age * 0.1", "log(income)"]
    model = GLM(client=client).fit("loans", "1000000 + y", columns)
    *slopes, intercept = np.linalg.lstsq(model.preprocess(LOANS).assign(one=1), LOANS.y, rcond=None)[0]
    assert np.linalg.norm(model.coef_ - slopes) < 1e-9 * np.linalg.norm(slopes)
    assert model.intercept_ == pytest.approx(1e6 + intercept, rel=1e-12)


def test_a_models_stability_shows_a_shift_that_a_few_rows_keep_within_one_bin(client):
    model = Ridge(client=client).fit("loans", "x", ["product"])
    with warnings.catch_warnings(action="ignore"):
        with suppress(errors.TooFewRows):
            assert model.psi("loans", expected="age < 40", actual="age >= 40").psi > 0.25
        assert model.psi("loans", expected="age < 30", actual="30 <= age < 40").psi < 0.05


def test_a_correlation_skips_infinities_as_pandas_does(client):
    found = client.correlation("loans", ["x", "ratio"])
    assert np.asarray(found)[0, 1] == pytest.approx(LOANS[["x", "ratio"]].corr().iloc[0, 1], rel=1e-9)
    columns = ["log_debt", "ratio", "gappy"]
    assert_allclose(client.correlation("loans", columns), LOANS[columns].corr(), rtol=1e-9)


def test_winsorizing_a_cohort_that_cannot_be_divided_is_not_silently_left_out(client):
    with pytest.warns(UserWarning, match="winsorize clips no low or high values of 'x'"):
        Ridge(client=client, winsorize=0.1).fit("loans", "ltv", ["x"], where=SMALL)


@pytest.mark.parametrize("columns, where", [(["x", "y", "paid", "gappy"], None), (["y", "x > 0"], "age < 22")])
def test_winsorizing_does_not_warn_where_it_clips_or_has_nothing_to_clip(client, columns, where):
    with warnings.catch_warnings(action="error", category=UserWarning):
        Ridge(client=client, winsorize=0.1).fit("loans", "ltv", columns, where=where)


@pytest.mark.parametrize("score", ["x", "debt", "log_debt", "ratio", "high_code", "both_codes", "stray_income", "ltv", "heap"])
def test_a_weighted_score_is_ranked_whatever_its_shape(client, score):
    assert_ranks(client.validate("loans", score, "y", sample_weight="age"), LOANS.y, LOANS[score], LOANS.age)


def test_every_measure_takes_weights_of_which_some_are_zero(client):
    model, y, w = larkspur.LogisticRegression(client=client).fit("loans", "y", ["x", "home"]), LOANS.y, LOANS.debt
    found, p = model.validate("loans", "y", sample_weight="debt"), model.predict_proba(LOANS)[:, 1]
    assert_ranks(found, y, p, w)
    assert found.brier == pytest.approx(np.average((y - p) ** 2, weights=w), rel=1e-9)
    bands = [(p > band.lower) & (p <= band.upper) for band in found.calibration.itertuples()]
    expected = [(w[rows].sum(), *np.average([p[rows], y[rows]], axis=1, weights=w[rows])) for rows in bands]
    assert len(bands) > 3
    assert_allclose(found.calibration[["count", "predicted", "observed"]], expected, rtol=1e-9)
    assert model.score("loans", "y", sample_weight="debt") == pytest.approx(np.average((p > 0.5) == y, weights=w))
    assert model.log_likelihood("loans", "y", sample_weight="debt") == pytest.approx(w @ np.log(np.where(y, p, 1 - p)))
    line = larkspur.Ridge(client=client).fit("loans", "y", ["x"])
    r2 = r2_score(y, line.predict(LOANS), sample_weight=w)
    assert line.validate("loans", "y", sample_weight="debt").r2 == pytest.approx(r2, rel=1e-9)
    folded = larkspur.cross_validate(line, "loans", "y", ["x"], cv=2, score_weight="debt")
    assert folded.pooled.mean_observed == pytest.approx(np.average(y, weights=w), rel=1e-9)

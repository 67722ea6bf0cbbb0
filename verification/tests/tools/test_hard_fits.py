"""Fits that are easy to get wrong: under weights, along a dependence, without a Hessian, or with scores far in a tail."""

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import GLM, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose
from scipy.special import expit, log_ndtr
from scipy.stats import norm

from ...harness.cluster import running_cluster
from .ranking import assert_ranks

ROWS = 8000
FAMILY, LINK = sm.families, sm.families.links
SHARES = ["spent", "saved", "repaid"]
TEXT = ["home", "job"]
"""Two of their levels meet in three rows, so a fit with both has no Hessian."""


def _loans() -> pd.DataFrame:
    random = np.random.default_rng(1345)
    x, z, noise = random.normal(size=(3, ROWS))
    row = np.arange(ROWS)
    far = row % 40 == 0
    columns = {"x": x, "z": z, "net": np.round(2000 * (5 + x)), "y": (noise < x).astype(int), "t": x + noise}
    columns["odd"] = np.where(far, 30 + z, x)
    columns["late"] = np.where(far, 0, columns["y"])
    columns["share"] = np.where(far, 1e-4, 1)
    columns["even"] = row % 2
    columns["far"] = 20.0 * far
    columns["home"] = np.where(row % 10 == 0, "rent", "own")
    columns["job"] = np.where((row % 10 == 1) | np.isin(row, [0, 10, 20]), "temp", "fixed")
    interest = random.uniform(10, 900, ROWS)
    columns["interest"] = interest.round(2)
    columns["gross"] = (columns["net"] + columns["interest"]).round(2)
    columns["whole"] = columns["gross"].round()
    columns["loss"] = random.gamma(4, 1 + expit(x))
    columns["rate"] = random.beta(2 * expit(x), 2 * expit(-x))
    columns["weight"] = random.exponential(size=ROWS) * (random.random(ROWS) < 0.6)
    columns["wild"] = np.where(columns["weight"] > 0, x, 99999)
    columns["few_zeros"] = np.where(row < 3, 0, 1 + expit(z))
    columns["tame"] = np.where(columns["weight"] > 0, 0.3, z)
    columns["narrow"] = (202_000 + x).round(4)
    columns["assets"], columns["stock"] = (7e7 * np.exp(x / 2)).round(2), (7e7 * np.exp(z / 2)).round(2)
    columns["total"] = (columns["assets"] + columns["stock"]).round(2)
    columns["reported"] = (columns["total"] + (row % 3 - 1) / 100).round(2)
    columns |= dict(zip(SHARES, random.dirichlet([2, 3, 4], ROWS).T.round(10), strict=True))
    band = row // 2 % 4
    tier = np.where(row % 15 == 0, band ^ 1, np.where(np.isin(row, [3, 5, 7]), band ^ 2, band))
    columns["band"], columns["tier"] = (np.array(list("abcd"))[codes] for codes in (band, tier))
    columns["notches"] = np.where(row % 400 == 0, 4, row % 3)
    columns["lapsed"] = (noise < columns["notches"] / 2 - 1.5).astype(int)
    return pd.DataFrame(columns)


LOANS = _loans()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("hard")
    for site, rows in {"north": slice(0, ROWS // 2), "south": slice(ROWS // 2, ROWS)}.items():
        (folder / "data" / site).mkdir(parents=True)
        LOANS[rows].to_csv(folder / "data" / site / "loans.csv", index_label="key")
    with running_cluster(folder / "run", folder / "data", rtt_ms=0) as cluster:
        yield larkspur.connect(cluster.folder)


def design_of(model, rows=LOANS):
    return model.preprocess(rows).assign(one=1).to_numpy()


def assert_is_within_its_claim(model, wanted):
    """The references are themselves good to about 1e-12."""
    error = np.linalg.norm(model.summary().coefficient - wanted) / np.linalg.norm(wanted)
    assert error < model.result_.estimated_error["coefficients"] + 1e-11


@pytest.mark.filterwarnings("ignore:The .* link")
@pytest.mark.parametrize(
    "model, label, family",
    [
        (Ridge(0), "t", FAMILY.Gaussian()),
        (GLM("gaussian", "inverse"), "loss", FAMILY.Gaussian(LINK.inverse_power())),
        (GLM("gamma"), "loss", FAMILY.Gamma(LINK.log())),
        (GLM("inverse_gaussian", "identity"), "loss", FAMILY.InverseGaussian(LINK.identity())),
        (GLM("quasibinomial", "cloglog"), "rate", FAMILY.Binomial(LINK.cloglog())),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_rows_of_weight_zero_are_no_observations(client, model, label, family):
    model.set_params(client=client).fit("loans", label, ["wild", "z"], sample_weight="weight")
    rows = LOANS[LOANS.weight > 0]
    reference = sm.GLM(rows[label], design_of(model, rows), family, var_weights=rows.weight)
    fit = reference.fit(scale="X2", tol_criterion="params", tol=1e-14)
    assert_is_within_its_claim(model, fit.params.to_numpy())
    assert_allclose(model.summary().std_error, fit.bse, rtol=1e-9)
    assert model.n_iter_ <= 6, "every link takes Newton's steps"


def test_a_dispersion_whose_rows_may_not_be_counted_gives_no_tests(client):
    model = GLM(client=client).fit("loans", "t", ["x"], sample_weight="few_zeros")
    assert_is_within_its_claim(model, sm.WLS(LOANS.t, design_of(model), LOANS.few_zeros).fit().params.to_numpy())
    assert model.summary()[["std_error", "z", "p_value"]].isna().all(axis=None)


def test_balanced_classes_have_the_same_total_weight(client):
    model = LogisticRegression(penalty=None, class_weight="balanced", client=client)
    model.fit("loans", "y", ["x"], sample_weight="weight * (10 - 9 * y)")
    weight = LOANS.weight * (10 - 9 * LOANS.y)
    balanced = weight * weight.sum() / 2 / weight.groupby(LOANS.y).transform("sum")
    reference = sm.GLM(LOANS.y, design_of(model), FAMILY.Binomial(), var_weights=balanced)
    fit = reference.fit(tol_criterion="params", tol=1e-14)
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)


@pytest.mark.parametrize(
    "class_weight, weight, message",
    [(None, "0 * x", "every weight is 0"), (None, "y", "no mean label"), ("balanced", "y", "one class")],
)
def test_weights_that_leave_nothing_to_fit_are_explained(client, class_weight, weight, message):
    with pytest.raises(errors.ScriptError, match=message):
        LogisticRegression(class_weight=class_weight, client=client).fit("loans", "y", ["x"], sample_weight=weight)


def test_an_ordinary_fit_takes_a_round_trip_for_each_iteration_and_a_few_more(client):
    for text, more in (([], 6), (TEXT, 6)):
        model = LogisticRegression(client=client).fit("loans", "y", ["x", "z", *text])
        assert model.result_.stats["round_trips"] <= model.n_iter_[0] + more


def test_an_optimum_of_zero_is_exact(client):
    model = LogisticRegression(penalty="l1", C=1e-6, client=client).fit("loans", "even", ["x"])
    assert not model.summary().coefficient.any()


@pytest.mark.parametrize("columns", [TEXT, ["band", "tier"]], ids=["unrelated", "closely related"])
def test_errors_that_would_rest_on_a_withheld_block_are_nan_with_a_reason(client, tmp_path, columns):
    exact = LogisticRegression(penalty=None, client=client).fit("loans", "y", ["x", "home"])
    assert exact.summary().notna().all(axis=None) and not exact.stderr_is_withheld_
    model = LogisticRegression(penalty=None, client=client).fit("loans", "y", ["x", *columns])
    model.save(tmp_path / "model.json")
    for own in model, larkspur.load(tmp_path / "model.json"):
        with pytest.warns(UserWarning, match="the sites withhold part of the Hessian"):
            assert own.summary()[["std_error", "z", "p_value"]].isna().all(axis=None)


def test_a_fit_without_the_hessian_has_exact_errors_if_no_block_is_withheld(client):
    fit = LogisticRegression(penalty=None, client=client).fit("loans", "y", ["x", "home"]).result_
    assert_allclose(client.run(fit.script, fit.args | {"hessian": False})["coefficients"], fit["coefficients"], rtol=1e-9)


def _optimum(design, label, logistic, ridge, lasso=0):
    """By Newton's method on the pooled rows, which must have no dependence. The penalties are a matrix and a fixed slope."""
    w = np.zeros(design.shape[1])
    for _ in range(15):
        mean = expit(design @ w) if logistic else design @ w
        curvature = mean * (1 - mean) if logistic else np.ones(ROWS)
        hessian = design.T @ (design * curvature[:, None]) + ridge
        w += np.linalg.solve(hessian, design.T @ (label - mean) - ridge @ w - lasso)
    return w, hessian


@pytest.mark.parametrize("text", [[], TEXT], ids=["with a Hessian", "without"])
@pytest.mark.parametrize("total", ["gross", "whole"], ids=["exact", "rounded"])
@pytest.mark.parametrize("kind", [LogisticRegression, Ridge])
def test_a_penalized_model_takes_a_total_beside_its_parts(client, kind, total, text):
    """The reference has the total less its parts for a column, which is exact in cents."""
    model = kind(client=client).fit("loans", "y", [total, "net", "interest", "z", *text])
    design = design_of(model)
    basis = np.eye(design.shape[1])
    basis[1:3, 0] = -1
    design[:, 0] = (design @ basis[:, 0]).round(2)
    w, hessian = _optimum(design, LOANS.y, kind is LogisticRegression, basis[:-1].T @ basis[:-1])
    assert_is_within_its_claim(model, basis @ w)
    assert_allclose(model.summary().coefficient, basis @ w, rtol=1e-7)
    if kind is LogisticRegression and not text:
        assert_allclose(model.summary().std_error ** 2, np.diag(basis @ np.linalg.inv(hessian) @ basis.T), rtol=1e-8)


HIDDEN = ['(home == "rent") * 1e6', '(job == "temp") * 1e6', '(home == "rent") * 1.002e6 + (job == "temp") * 1e6']
"""The sites withhold the cell that shows this dependence, and at this scale a penalty is next to nothing."""


@pytest.mark.parametrize(
    "columns",
    [["gross", "net", "interest"], ["gross", "net", "interest", *TEXT], [*HIDDEN, "x"]],
    ids=["with a Hessian", "without", "hidden"],
)
def test_a_lasso_takes_a_total_beside_its_parts(client, columns):
    model = LogisticRegression(penalty="l1", client=client).fit("loans", "y", columns)
    design, estimates = design_of(model), model.summary().coefficient.to_numpy()
    free, lasso = estimates != 0, np.append(np.sign(estimates[:-1]), 0)
    wanted = np.zeros(len(free))
    wanted[free], _ = _optimum(design[:, free], LOANS.y, True, np.zeros((free.sum(),) * 2), lasso[free])
    assert_is_within_its_claim(model, wanted)
    assert (abs(design.T @ (LOANS.y - expit(design @ wanted)))[~free] < 1).all() and not free[:3].all()


@pytest.mark.parametrize("kind", [Ridge, LogisticRegression])
def test_a_total_of_millions_that_is_off_by_a_cent_is_not_taken_for_exact(client, kind):
    total, *parts = kind(client=client).fit("loans", "y", ["total", "assets", "stock"]).coef_.ravel()
    assert total == pytest.approx(sum(parts), rel=1e-6, abs=0)
    with pytest.raises(errors.NumericallyUnstable):
        kind(client=client).fit("loans", "y", ["reported", "assets", "stock"])


def test_shares_that_were_saved_with_ten_decimals_do_not_quite_add_up(client):
    model = LogisticRegression(C=10, client=client).fit("loans", "y", SHARES)
    assert_is_within_its_claim(model, _optimum(design_of(model), LOANS.y, True, np.diag([0.1, 0.1, 0.1, 0]), np.zeros(4))[0])


def test_a_probit_may_have_its_only_positive_score_in_a_few_rows(client):
    model = GLM("binomial", "probit", client=client).fit("loans", "lapsed", ["notches"])
    assert (model.predict(LOANS) > 0.5).sum() == ROWS // 400
    assert_is_within_its_claim(model, sm.Probit(LOANS.lapsed.to_numpy(), design_of(model)).fit(tol=1e-14, disp=False).params)


def test_a_column_that_varies_only_in_rows_of_weight_0_is_held_at_0(client):
    model = LogisticRegression(penalty=None, client=client).fit("loans", "y", ["tame", "x"], sample_weight="weight")
    reference = sm.GLM(LOANS.y, design_of(model)[:, 1:], FAMILY.Binomial(), var_weights=LOANS.weight)
    assert_allclose(model.summary().coefficient, [0, *reference.fit(tol_criterion="params", tol=1e-14).params], rtol=1e-9)


def test_a_stored_score_that_hardly_varies_is_ranked_as_closely_as_any(client):
    assert_ranks(client.validate("loans", "narrow", "y"), LOANS.y, LOANS.narrow)


def test_a_grid_over_l1_ratio_needs_none_on_the_model(client):
    model = LogisticRegression(penalty="elasticnet", C=0.001, client=client)
    assert larkspur.GridSearchCV(model, {"l1_ratio": [0.9, 0.1]}, cv=2).fit("loans", "y", ["x"]).best_params_ == {"l1_ratio": 0.1}


def test_a_hidden_dependence_is_not_settled_by_where_the_descent_began(client):
    with pytest.raises(errors.NumericallyUnstable, match="do not determine the coefficients"):
        LogisticRegression(client=client).fit("loans", "y", ["x", *HIDDEN])


def _probit_slope(s, y):
    side = 2 * y - 1
    return side * np.exp(norm.logpdf(s) - log_ndtr(side * s))


def _cloglog_slope(s, y):
    return np.exp(s) * np.where(y == 1, np.exp(-np.exp(s)) / -np.expm1(-np.exp(s)), -1)


@pytest.mark.parametrize(
    "link, slope, column, options, beyond",
    [
        ("probit", _probit_slope, "odd", {"sample_weight": "share"}, 15),
        ("probit", _probit_slope, "x", {"offset": "far"}, 15),
        ("cloglog", _cloglog_slope, "odd / (1 + abs(odd) / 12)", {"sample_weight": "share"}, 6),
    ],
    ids=["probit", "probit with an offset", "cloglog"],
)
def test_a_row_far_on_the_wrong_side_pulls_with_its_whole_score(client, link, slope, column, options, beyond):
    model = GLM("binomial", link, client=client).fit("loans", "late", [column], **options)
    scores, weight = model.decision_function(LOANS), LOANS.get(options.get("sample_weight"), 1)
    assert scores.max() > beyond
    assert_allclose(design_of(model).T @ (weight * slope(scores, LOANS.late)) / ROWS, 0, atol=1e-12)


@pytest.mark.parametrize("weight", [None, "weight", "few_zeros"])
def test_an_exact_fit_completes_and_has_no_tests(client, weight):
    model = GLM(client=client).fit("loans", "net + 3 * even", ["net", "even"], sample_weight=weight)
    assert_allclose(model.coef_, [1, 3], rtol=1e-9)
    assert model.summary()[["std_error", "z", "p_value"]].isna().all(axis=None)


def test_a_ridge_that_fits_exactly_has_no_tests(client):
    model = Ridge(0, client=client).fit("loans", "gross", ["net", "interest"])
    assert_allclose(model.coef_, [1, 1], rtol=1e-9)
    assert model.summary()[["std_error", "z", "p_value"]].isna().all(axis=None)


@pytest.mark.parametrize("weight", [None, "weight"])
@pytest.mark.parametrize("count", [1, 3])
def test_a_poisson_fit_of_a_constant_label_has_only_an_intercept(client, count, weight):
    model = GLM("poisson", client=client).fit("loans", f"0 * x + {count}", ["x"], sample_weight=weight)
    assert_allclose(model.summary().coefficient, [0, np.log(count)], atol=1e-12)
    design = design_of(model)
    information = count * design.T * (LOANS[weight].to_numpy() if weight else 1) @ design
    assert_allclose(model.summary().std_error ** 2, np.diag(np.linalg.inv(information)), rtol=1e-9)


def test_a_ridges_errors_keep_their_digits_where_the_penalty_outweighs_the_rows(client):
    model = Ridge(1e19, client=client).fit("loans", "t", ["x"], sample_weight="loss")
    x, t = (LOANS[name] - np.average(LOANS[name], weights=LOANS.loss) for name in ("x", "t"))
    dispersion = LOANS.loss @ t**2 / (ROWS - 1)
    assert_allclose(model.coef_stderr_, np.sqrt(dispersion * LOANS.loss @ x**2) / 1e19, rtol=1e-9)


def test_a_lasso_on_separated_labels_takes_few_steps(client):
    model = LogisticRegression(penalty="l1", max_iter=25, client=client).fit("loans", "x > 0", ["x"])
    residual = (LOANS.x > 0) - model.predict_proba(LOANS)[:, 1]
    assert_allclose([residual @ LOANS.x, residual.sum()], [1, 0], atol=1e-8)

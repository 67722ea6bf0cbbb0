"""Models of public credit data, fitted from the raw files, against statsmodels and scikit-learn on the pooled rows."""

import doctest
import subprocess
import sys

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import GLM, PCA, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import expit
from scipy.stats import ks_2samp
from sklearn import base, linear_model, metrics

from ...harness.command import ROOT
from .credit import BAD, members
from .points import score_by_table

FAMILY, LINK = sm.families, sm.families.links
NUMBERS = ["Seniority", "Age", "log(Amount)", "Income"]


@pytest.fixture(scope="module")
def frame(pooled):
    return pooled["credit_data"].join(pooled["extras"])


def numbers(frame, weights=None):
    """NUMBERS, prepared by pandas."""
    fill = np.ma.average(np.ma.masked_invalid(frame.Income), weights=weights)
    return np.column_stack([frame.Seniority, frame.Age, np.log(frame.Amount), frame.Income.fillna(fill)])


def reference(y, features, family, **options):
    design = sm.add_constant(np.asarray(features, float), prepend=False)
    return sm.GLM(np.asarray(y, float), design, family, **options).fit(tol_criterion="params", tol=1e-13, maxiter=40)


def assert_is_the_optimum(model, rows, y):
    """A step of Newton's method on the pooled rows goes nowhere. statsmodels needs tens of GB for a wide design."""
    design = np.column_stack([model.preprocess(rows), np.ones(len(rows))])
    estimates = model.summary().coefficient.to_numpy()
    p, penalty = expit(design @ estimates), np.append(np.full(len(estimates) - 1, 1 / model.C), 0)
    hessian = design.T @ (design * (p * (1 - p))[:, None]) + np.diag(penalty)
    step = np.linalg.solve(hessian, design.T @ (y - p) - penalty * estimates)
    assert_allclose(model.predict_proba(rows)[:, 1], expit(design @ (estimates + step)), rtol=1e-9)
    return p


def assert_validates(found, y, p):
    auc, ks = metrics.roc_auc_score(y, p), ks_2samp(p[y], p[~y], method="asymp").statistic
    print(f"{found}: AUC off by {found.auc - auc:.1e}, KS by {found.ks - ks:.1e}")
    assert found.auc_bounds[0] <= auc <= found.auc_bounds[1] and found.ks_bounds[0] - 1e-12 <= ks <= found.ks_bounds[1]
    assert found.auc == pytest.approx(auc, abs=0.005) and found.ks == pytest.approx(ks, abs=0.03)
    assert_allclose([found.log_loss, found.brier], [metrics.log_loss(y, p), metrics.brier_score_loss(y, p)], rtol=1e-9)
    expected = [(rows.sum(), p[rows].mean(), y[rows].mean()) for rows in members(pd.Series(p), found.calibration)]
    assert_allclose(found.calibration[["count", "predicted", "observed"]], expected, rtol=1e-9)
    assert_allclose(found.roc.tpr, [np.mean(p[y] > threshold) for threshold in found.roc.threshold], rtol=1e-9)


@pytest.mark.filterwarnings("ignore:left out of the model")
@pytest.mark.parametrize("dataset, label, event", [("credit_data", "Status", "good"), ("HMDA", "deny", "yes")])
def test_every_raw_column_is_fitted_scored_and_validated(lenders, pooled, dataset, label, event):
    rows, y = pooled[dataset], (pooled[dataset][label] == event).to_numpy()
    model = LogisticRegression(penalty=None, client=lenders).fit(dataset, label)
    fit = reference(y, model.preprocess(rows), FAMILY.Binomial())
    summary = model.summary()
    assert model.classes_[1] == event and set(model.predict(rows)) == set(rows[label])
    assert_allclose(summary.coefficient, fit.params, rtol=1e-9, atol=1e-12)
    assert_allclose(model.predict_proba(rows)[:, 1], fit.fittedvalues, rtol=1e-9)
    assert model.stderr_is_withheld_ and summary.std_error.isna().all(), "some pair of levels is rare at the smallest lender"
    assert_validates(model.validate(dataset, label), y, fit.fittedvalues)


@pytest.mark.filterwarnings("ignore:left out of the model")
def test_many_levels_and_few_defaults(lenders, pooled):
    """Some states have no default at all, so only a penalized model exists."""
    rows = pooled["lending_club"]
    model = LogisticRegression(C=0.1, client=lenders).fit("lending_club", "Class")
    y = (rows.Class == "good").to_numpy()
    p = assert_is_the_optimum(model, rows, y)
    assert_validates(model.validate("lending_club", "Class"), y, p)


def test_one_hot_coding_is_that_of_pandas_where_no_level_is_rare(lenders, frame):
    model = LogisticRegression(C=0.01, client=lenders).fit("credit_data", BAD, ["Age", "Records"], where="Age > 25")
    rows = frame[frame.Age > 25]
    features = pd.get_dummies(rows[["Age", "Records"]], prefix_sep="=", drop_first=True)
    fit = linear_model.LogisticRegression(C=0.01, solver="newton-cholesky", tol=1e-14).fit(features, rows.late)
    assert list(model.feature_names_) == list(features)
    assert_allclose(model.predict_proba(rows), fit.predict_proba(features), rtol=1e-8)
    assert np.isfinite(model.coef_stderr_).all()


def test_a_scorecard_on_weights_of_evidence(lenders, frame, tmp_path):
    columns = ["Seniority", "Home", "Records", "Job", "Income", "Amount / Price"]
    earlier = 'extras.issued < "2021-01-01"'
    model = LogisticRegression(encoding="woe", C=np.inf, client=lenders).fit("credit_data", BAD, columns, where=earlier)
    train, test = frame[frame.issued < "2021-01-01"], frame[frame.issued >= "2021-01-01"]
    tables = [lenders.woe("credit_data", column, BAD, where=earlier).table for column in columns]
    values = [train.eval(column, engine="python") for column in columns]
    features = [table.woe @ np.array(members(cells, table)) for cells, table in zip(values, tables)]
    fit = reference(train.late, np.column_stack(features), FAMILY.Binomial())
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)

    p = model.predict_proba(test)[:, 1]
    assert_validates(model.validate("credit_data", BAD, where=f"not {earlier}"), test.late.to_numpy(), p)
    card = model.scorecard(points=600, odds=50, pdo=20)
    assert_allclose(card.score(test), 600 + 20 * np.log2((1 - p) / p / 50), rtol=1e-9)
    assert_allclose(card.base + card.breakdown(test).sum(axis=1), card.score(test), rtol=1e-9)
    assert_allclose(score_by_table(card, test), card.score(test), rtol=1e-12)
    assert model.psi("credit_data", expected=earlier, actual=f"not {earlier}", bins=5).psi < 0.01

    model.save(tmp_path / "model.json")
    test[:500].to_csv(tmp_path / "own.csv")
    at_home = (
        "import larkspur, pandas; print(*larkspur.load('model.json').predict_proba(pandas.read_csv('own.csv'))[:, 1])"
    )
    scored = subprocess.check_output([sys.executable, "-c", at_home], cwd=tmp_path, env={"PYTHONPATH": ROOT / "python"})
    assert_allclose(np.array(scored.split(), float), p[:500], rtol=1e-12)
    again = larkspur.load(tmp_path / "model.json", lenders)
    assert again.score("credit_data", BAD) == pytest.approx(np.mean(again.predict(frame) == frame.late), rel=1e-9)


@pytest.mark.parametrize(
    "options, label, family",
    [
        (dict(family="binomial", link="probit"), "late", FAMILY.Binomial(LINK.probit())),
        (dict(family="binomial", link="cloglog"), "late", FAMILY.Binomial(LINK.cloglog())),
        (dict(family="gaussian"), "recovery", FAMILY.Gaussian()),
        (dict(family="gaussian", link="log"), "recovery", FAMILY.Gaussian(LINK.log())),
        (dict(family="quasibinomial"), "recovery", FAMILY.Binomial()),
        (dict(family="poisson", link="sqrt"), "claims", FAMILY.Poisson(LINK.sqrt())),
        (dict(family="gamma"), "recovery", FAMILY.Gamma(LINK.log())),
        (dict(family="gamma", link="inverse"), "recovery", FAMILY.Gamma()),
        (dict(family="inverse_gaussian"), "years", FAMILY.InverseGaussian(LINK.log())),
        (dict(family="tweedie", power=1.3), "claims", FAMILY.Tweedie(LINK.log(), var_power=1.3)),
    ],
    ids=lambda value: "-".join(map(str, value.values())) if isinstance(value, dict) else "",
)
def test_families_and_links_match_statsmodels(lenders, frame, options, label, family):
    model = GLM(**options, client=lenders).fit("credit_data", f"extras.{label}", NUMBERS)
    fit = reference(frame[label], numbers(frame), family)
    dispersion = fit.pearson_chi2 / fit.df_resid if options["family"] == "quasibinomial" else 1
    assert_allclose(model.summary().coefficient, fit.params, rtol=1e-9, atol=1e-12)
    assert_allclose(model.summary().std_error, fit.bse * np.sqrt(dispersion), rtol=1e-9)
    assert_allclose(model.predict(frame), fit.fittedvalues, rtol=1e-9)
    at_sites = model.evaluate('write(mean(prediction ^ 2), "m")', "credit_data", f"extras.{label}")["m"].item()
    assert at_sites == pytest.approx(np.mean(fit.fittedvalues**2), rel=1e-9)


def test_weights_and_offsets(lenders, frame, tmp_path):
    model = GLM("poisson", client=lenders)
    model.fit("credit_data", "extras.claims", NUMBERS, offset="log(extras.years)", sample_weight="Time")
    weighted = numbers(frame, frame.Time)
    fit = reference(frame.claims, weighted, FAMILY.Poisson(), exposure=frame.years, var_weights=frame.Time)
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)
    model.save(tmp_path / "model.json")
    assert_allclose(larkspur.load(tmp_path / "model.json").predict(frame), fit.fittedvalues, rtol=1e-9)
    r2 = metrics.r2_score(frame.claims, fit.fittedvalues)
    assert model.validate("credit_data", "extras.claims").r2 == pytest.approx(r2, rel=1e-9)

    balanced = LogisticRegression(class_weight="balanced", client=lenders).fit("credit_data", BAD, NUMBERS)
    fit = linear_model.LogisticRegression(class_weight="balanced", solver="newton-cholesky", tol=1e-14)
    assert_allclose(balanced.coef_, fit.fit(numbers(frame), frame.late).coef_, rtol=1e-8)

    ridge = Ridge(1e5, client=lenders).fit("credit_data", "Price", NUMBERS, sample_weight="Time")
    assert_allclose(ridge.coef_, linear_model.Ridge(1e5).fit(weighted, frame.Price, frame.Time).coef_, rtol=1e-9)


def test_the_elastic_net_matches_scikit_learn(lenders, frame):
    columns = ["Home", "Job", "Marital", "Age", "Seniority"]
    model = GLM(alpha=0.001, l1_ratio=0.7, client=lenders).fit("credit_data", "extras.recovery", columns)
    features = model.preprocess(frame)
    fit = linear_model.ElasticNet(0.001, l1_ratio=0.7, tol=1e-15, precompute=True, max_iter=10**5)
    assert_allclose(model.coef_, fit.fit(features, frame.recovery).coef_, rtol=1e-9, atol=1e-13)


@pytest.mark.parametrize("columns", [None, ["Age", "Time", "Expenses", "Seniority", "log(Price)", "Records"]])
def test_the_lasso_meets_the_conditions_for_a_minimum(lenders, frame, columns):
    """scikit-learn's own solvers for this stop far short of nine digits."""
    strength = len(frame) / 100
    model = LogisticRegression(penalty="l1", C=1 / strength, client=lenders).fit("credit_data", BAD, columns)
    features, slopes = model.preprocess(frame).to_numpy(), model.coef_[0]
    pull = features.T @ (frame.late - model.predict_proba(frame)[:, 1]) / strength
    assert 0 < np.count_nonzero(slopes) < len(slopes)
    assert (abs(pull[slopes == 0]) <= 1).all()
    assert (abs(pull - np.sign(slopes)) < 1e-9 * abs(features).max(axis=0))[slopes != 0].all()


def test_imputation_winsorising_and_pooling_are_repeated_at_home(lenders, frame):
    options = dict(impute="median", missing_indicator=True, winsorize=0.05, min_frequency=0.15, bins=3)
    model = LogisticRegression(C=np.inf, encoding={"Age": "onehot"}, client=lenders, **options)
    model = base.clone(model).fit("credit_data", BAD, ["Income", "Job", "Age"])
    features = model.preprocess(frame)
    assert_allclose(model.summary().coefficient, reference(frame.late, features, FAMILY.Binomial()).params, rtol=1e-9)
    assert_array_equal(features["Income=(missing)"], frame.Income.isna())
    assert_array_equal(features["Job=others | partime"], frame.Job.isin(["others", "partime"]))
    limits = [features.Income.min(), features.Income[frame.Income.isna()].max(), features.Income.max()]
    assert_allclose([np.mean(frame.Income.dropna() <= limit) for limit in limits], [0.05, 0.5, 0.95], atol=0.03)
    assert len(features.filter(like="Age=").columns) == 2

    strange = {"Income": [1e9, None], "Job": ["astronaut", None], "Age": [30, np.nan]}
    assert_array_equal(model.preprocess(strange).Income, [limits[2], limits[1]])
    assert np.isfinite(model.predict_proba(strange)).all()
    with pytest.raises(ValueError, match="lack the column 'Job'"):
        model.predict_proba(frame.drop(columns="Job"))
    with pytest.raises(ValueError, match="'Income' holds 'plenty'"):
        model.predict_proba(strange | {"Income": ["plenty", 1]})


def test_cross_validation_scores_each_row_by_a_model_that_did_not_see_it(lenders, frame):
    model = LogisticRegression(client=lenders)
    found = larkspur.cross_validate(model, "credit_data", BAD, ["Age", "Seniority", "Records"], cv=4, seed=7)
    alone = base.clone(model).fit("credit_data", BAD, ["Age", "Seniority", "Records"], where="fold(4, 7) != 2")
    assert_allclose(found.estimators[1].coef_, alone.coef_, rtol=1e-9)
    held_out = alone.validate("credit_data", BAD, where="fold(4, 7) == 2")
    assert found.folds.log_loss[2] == pytest.approx(held_out.log_loss, rel=1e-9)
    assert found.folds.rows.sum() == len(frame) == alone.provenance_["rows"] + held_out.rows
    assert found.pooled.log_loss == pytest.approx(np.average(found.folds.log_loss, weights=found.folds.rows), rel=1e-9)
    assert found.pooled.auc == pytest.approx(
        metrics.roc_auc_score(frame.late, alone.decision_function(frame)), abs=0.003
    )


def test_chosen_edges_move_to_the_nearest_that_every_lender_accepts(lenders, frame):
    table = lenders.woe("credit_data", "Age", BAD, bins=[30, 45]).table
    certified = lenders.woe("credit_data", "Age", BAD, bins=1000).table.upper
    assert table.upper.iloc[0] == 30 and abs(table.upper.iloc[1] - 45) == (certified - 45).abs().min() <= 5
    assert_array_equal(table.events, [frame.late[rows].sum() for rows in members(frame.Age, table)])
    model = LogisticRegression(encoding="woe", bins={"Age": [30, 45]}, client=lenders).fit("credit_data", BAD, ["Age"])
    assert_allclose(model.preprocess(frame).Age, table.woe @ np.array(members(frame.Age, table)), rtol=1e-12)


def test_an_edge_that_moves_is_reported(lenders, recwarn):
    kept = lenders.histogram("credit_data", "Age", bins=3).upper.iloc[0]
    lenders.histogram("credit_data", "Age", bins=[kept])
    assert not [warning for warning in recwarn if "edges were moved" in str(warning.message)]
    with pytest.warns(UserWarning, match=f"edges were moved .*: {kept + 0.001:g} to {kept:g}$"):
        lenders.histogram("credit_data", "Age", bins=[kept, kept + 0.001])


def test_an_error_in_an_evaluation_counts_the_analysts_own_lines(lenders):
    model = LogisticRegression(client=lenders).fit("credit_data", BAD, ["Age"])
    with pytest.raises(errors.RowDataRelease) as raised:
        model.evaluate('p = prediction\nwrite(p, "p")', "credit_data", BAD)
    assert (raised.value.line, raised.value.source) == (2, 'write(p, "p")')


def test_a_column_that_rests_on_few_rows_is_named(lenders):
    with pytest.raises(errors.TooFewRows, match="variation in 'Age > 67'") as raised:
        LogisticRegression(client=lenders).fit("credit_data", BAD, ["Amount", "Age > 67"])
    assert "line" not in str(raised.value) and "`columns`" in raised.value.hint
    with pytest.raises(errors.TooFewRows, match="pair of the columns' levels"):
        PCA(2, client=lenders).fit("credit_data", columns=["Home", "Job"])


@pytest.mark.parametrize(
    "model, fit, kind, message",
    [
        (GLM("binomal"), {}, ValueError, "did you mean 'binomial'"),
        (GLM("gamma", "probit"), {}, ValueError, "link of the gamma family"),
        (GLM("gamma"), {"y": "Seniority"}, errors.ScriptError, "needs labels above 0"),
        (GLM(), {"y": "Status"}, ValueError, "'Status' is text"),
        (GLM(), {"y": "Income"}, errors.ScriptError, r"notna\(Income\)"),
        (GLM(encoding="woe"), {"y": "Price"}, ValueError, "two classes"),
        (LogisticRegression(C=0), {}, ValueError, "C must be more than 0"),
        (LogisticRegression(penalty="elasticnet"), {}, ValueError, "l1_ratio"),
        (LogisticRegression(winsorize=5), {}, ValueError, "winsorize"),
        (LogisticRegression(encoding={"Aeg": "woe"}), {}, ValueError, "a column in encoding"),
        (LogisticRegression(impute=None), {"columns": ["Income"]}, errors.ScriptError, "'Income' has missing values"),
        (LogisticRegression(), {"columns": ["Age", "Age"]}, ValueError, "chosen twice"),
        (LogisticRegression(), {"sample_weight": "Age - 40"}, errors.ScriptError, "negative"),
        (LogisticRegression(C=np.inf), {"columns": ["Age", "2 * Age"]}, errors.NumericallyUnstable, "depend on"),
    ],
)
def test_bad_arguments_are_explained_without_a_script(lenders, model, fit, kind, message):
    with pytest.raises(kind, match=message) as raised:
        model.set_params(client=lenders).fit("credit_data", **{"y": BAD, "columns": ["Age"]} | fit)
    assert "line " not in str(raised.value)


def test_only_a_saved_model_is_loaded(tmp_path):
    for text in ("", "[1]", '{"format": 1, "model": "os.system"}', '{"format": 9}'):
        (tmp_path / "model.json").write_text(text)
        with pytest.raises(ValueError, match="is not a saved model"):
            larkspur.load(tmp_path / "model.json")


def test_the_recipes_in_the_reference_run(lenders, pooled, frame):
    page = ROOT / "docs" / "python.md"
    recipes = doctest.DocTestParser().get_doctest(page.read_text(), {}, page.name, str(page), 0)
    recipes.globs |= {"larkspur": larkspur, "consortium": lenders}
    assert doctest.DocTestRunner().run(recipes, clear_globs=False).failed == 0
    p = recipes.globs["model"].predict_proba(frame)[:, 1]
    grades = pd.DataFrame(
        {"loans": 1, "defaults": frame.late, "expected_defaults": p, "expected_loss": p * 0.45 * frame.Amount}
    ).groupby(np.searchsorted([0.2, 0.35, 0.5], p))
    for name, totals in grades.sum().items():
        assert_allclose(recipes.globs["grades"][name].ravel(), totals, rtol=1e-9)
    bands = pd.cut(frame.Income, [-np.inf, 87.5, 133, np.inf], labels=False)
    assert_array_equal(recipes.globs["own_edges"].table.events, frame.late.groupby(bands, dropna=False).sum())
    groups = frame.Home.map({"owner": 1, "parents": 2, "priv": 2}).astype(float).fillna(0)
    assert_array_equal(recipes.globs["own_groups"].table.events, frame.late.groupby(groups).sum())
    approved = p <= 0.3
    assert recipes.globs["policy"]["bad_rate"].item() == pytest.approx(frame.late[approved].mean(), rel=1e-9)
    assert recipes.globs["by_lender"]["lender-02"][BAD].item() == pytest.approx(frame.late[pooled.lender == 2].mean())


def test_a_model_is_back_tested_at_one_lender(lenders, pooled, frame):
    model = LogisticRegression(client=lenders).fit("credit_data", BAD, NUMBERS)
    where, rows = 'Age > 30 and site("lender-02")', frame[(pooled.lender == 2) & (frame.Age > 30)]
    p = model.predict_proba(rows)[:, 1]
    found = model.validate("credit_data", "extras.late", where=where)
    assert (found.rows, found.events) == (len(rows), rows.late.sum())
    assert found.auc_bounds[0] <= metrics.roc_auc_score(rows.late, p) <= found.auc_bounds[1]
    likelihood = -metrics.log_loss(rows.late, p, normalize=False)
    assert model.log_likelihood("credit_data", BAD, where=where) == pytest.approx(likelihood, rel=1e-9)
    script = 'write(sum(prediction * exposure), "loss")'
    loss = model.evaluate(script, "credit_data", BAD, where=where, columns={"exposure": "Amount"})["loss"]
    assert loss.item() == pytest.approx(p @ rows.Amount, rel=1e-9)
    for taken in ("score", "data1"):
        with pytest.raises(ValueError, match="cannot name a column"):
            model.evaluate(script, "credit_data", BAD, columns={taken: "Amount"})

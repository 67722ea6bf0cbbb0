"""The Python client's estimators, against scikit-learn and statsmodels on the pooled rows.

The references are fitted to standardized columns and then put back into the original units, since those libraries
themselves lose digits on columns like these.
"""

import pickle

import larkspur
import numpy as np
import pytest
import statsmodels.api as sm
from larkspur import PCA, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose
from sklearn import base, decomposition, linear_model, metrics, preprocessing

from ...harness.command import ROOT
from ...harness.command import larkspur as command
from .badly_scaled import LOANS, OUTCOMES

MILD = ["vintage", "utilisation", "secured"]
COHORT = "2 <= vintage <= 6 and not (secured == 1 and income > 60000)"
IN_COHORT = LOANS.vintage.between(2, 6) & ~((LOANS.secured == 1) & (LOANS.income > 60000))


def in_original_units(fit, rows):
    """The estimates and standard errors of a statsmodels fit to `standardized(rows)`."""
    to_units = np.diag([*(1 / rows.std()), 1])
    to_units[-1, :-1] = -rows.mean() / rows.std()
    return to_units @ fit.params, np.sqrt(np.diag(to_units @ fit.cov_params() @ to_units.T))


def standardized(rows):
    return sm.add_constant(((rows - rows.mean()) / rows.std()).to_numpy(), prepend=False)


def test_least_squares_matches_statsmodels(client):
    model = Ridge(alpha=0, client=client).fit("loans", "outcomes.margin")
    fit = sm.OLS(OUTCOMES.margin.to_numpy(), standardized(LOANS)).fit()
    estimates, standard_errors = in_original_units(fit, LOANS)

    summary = model.summary()
    assert list(summary.index) == [*LOANS.columns, "intercept"]
    assert_allclose(summary.coefficient, estimates, rtol=1e-9)
    assert_allclose(summary.std_error, standard_errors, rtol=1e-9)
    assert_allclose(model.coef_stderr_, standard_errors[:-1], rtol=1e-9)
    assert model.score("loans", "outcomes.margin") == pytest.approx(fit.rsquared, rel=1e-9)


@pytest.mark.parametrize("alpha", [1.0, 300.0])
def test_ridge_on_a_cohort_matches_scikit_learn(client, alpha):
    model = Ridge(alpha, client=client).fit("loans", "outcomes.margin", columns=MILD, where=COHORT)
    reference = linear_model.Ridge(alpha).fit(LOANS[MILD][IN_COHORT], OUTCOMES.margin[IN_COHORT])
    assert_allclose(model.coef_, reference.coef_, rtol=1e-9)
    assert_allclose(model.predict(LOANS), reference.predict(LOANS[MILD]), rtol=1e-9)


def test_a_target_in_the_same_dataset_is_not_a_feature(client):
    model = Ridge(client=client).fit("loans", "utilisation")
    assert list(model.feature_names_in_) == [column for column in LOANS if column != "utilisation"]


def test_logistic_regression_matches_statsmodels(client):
    model = LogisticRegression(C=np.inf, client=client).fit("loans", "outcomes.defaulted", where=COHORT)
    fit = sm.Logit(OUTCOMES.defaulted[IN_COHORT].to_numpy(), standardized(LOANS[IN_COHORT])).fit(tol=1e-13, disp=False)
    estimates, standard_errors = in_original_units(fit, LOANS[IN_COHORT])

    assert_allclose(np.append(model.coef_, model.intercept_), estimates, rtol=1e-9)
    assert_allclose(np.append(model.coef_stderr_, model.intercept_stderr_), standard_errors, rtol=1e-9)
    assert_allclose(model.summary().p_value[:-1], fit.pvalues[:-1], rtol=1e-6)


def test_penalized_logistic_regression_matches_scikit_learn(client):
    model = LogisticRegression(C=0.05, client=client).fit("loans", "outcomes.defaulted", columns=MILD)
    reference = linear_model.LogisticRegression(C=0.05, solver="newton-cholesky", tol=1e-14)
    reference.fit(LOANS[MILD], OUTCOMES.defaulted)

    assert_allclose(model.coef_, reference.coef_, rtol=1e-8)
    assert_allclose(model.intercept_, reference.intercept_, rtol=1e-8)
    assert_allclose(model.predict_proba(LOANS), reference.predict_proba(LOANS[MILD]), rtol=1e-8)
    assert model.score("loans", "outcomes.defaulted") == pytest.approx(reference.score(LOANS[MILD], OUTCOMES.defaulted))


def test_a_model_is_evaluated_at_the_sites(client):
    model = LogisticRegression(client=client).fit("loans", "outcomes.defaulted", where="vintage <= 5")
    brier = 'write(mean((prediction - y) ^ 2), "brier")'
    result = model.evaluate(brier, "loans", "outcomes.defaulted", where="vintage in (6, 7, 8)")
    later = LOANS.vintage > 5
    expected = metrics.brier_score_loss(OUTCOMES.defaulted[later], model.predict_proba(LOANS[later])[:, 1])
    assert result["brier"].item() == pytest.approx(expected, rel=1e-9)


@pytest.mark.parametrize("standardize, columns", [(True, list(LOANS)), (False, MILD)])
def test_pca_matches_scikit_learn(client, standardize, columns):
    model = PCA(standardize=standardize, client=client).fit("loans", columns=columns)
    rows = preprocessing.StandardScaler(with_std=standardize).fit_transform(LOANS[columns])
    reference = decomposition.PCA().fit(rows)

    signs = np.sign((model.components_ * reference.components_).sum(axis=1))
    assert_allclose(signs[:, None] * model.components_, reference.components_, atol=1e-9)
    assert_allclose(model.explained_variance_, reference.explained_variance_, rtol=1e-9)
    assert_allclose(model.explained_variance_ratio_, reference.explained_variance_ratio_, rtol=1e-9)
    assert_allclose(signs * model.transform(LOANS), reference.transform(rows), atol=1e-8)


def test_defaults_pass_the_accuracy_check_even_with_a_constant_column(client):
    for model, target in [(Ridge(), "outcomes.margin"), (LogisticRegression(), "outcomes.defaulted")]:
        summary = model.set_params(client=client).fit("loans", target, where="secured == 1").summary()
        assert summary.coefficient["secured"] == pytest.approx(0, abs=1e-9)
    assert PCA(2, client=client).fit("loans", where="secured == 1").summary().shape == (7, 2)


def test_what_cannot_be_fitted_is_explained(client):
    model = LogisticRegression(client=client)
    with pytest.raises(ValueError, match="did you mean 'income'"):
        model.fit("loans", "outcomes.defaulted", columns=["incom"])
    with pytest.raises(ValueError, match="a filter cannot hold"):
        model.fit("loans", "outcomes.defaulted", where="vintage == '\"); stop(\"'")
    with pytest.raises(TypeError, match="a dataset's name"):
        model.fit(LOANS, OUTCOMES.defaulted)
    with pytest.raises(errors.ScriptError, match="labels must be 0 or 1"):
        model.fit("loans", "vintage")
    with pytest.raises(errors.ScriptError, match="the cohort is empty"):
        model.fit("loans", "outcomes.defaulted", where="vintage > 99")
    with pytest.raises(errors.TooFewRows):
        model.fit("loans", "outcomes.defaulted", where="col('opened at') > 1.7001e9")
    with pytest.raises(errors.ScriptError, match="no convergence in 2 iterations"):
        model.set_params(max_iter=2).fit("loans", "outcomes.defaulted")


def test_estimators_can_be_cloned_and_saved(client, named):
    model = base.clone(Ridge(alpha=2, client=client)).fit("loans", "outcomes.margin")
    assert repr(model) == "Ridge(alpha=2)"
    saved = pickle.dumps(model)
    assert named.description["tokens"]["analyst-001"].encode() not in saved
    assert_allclose(pickle.loads(saved).predict(LOANS), model.predict(LOANS))


def test_the_scripts_run_as_they_stand(client, named, tmp_path):
    script = ROOT / "python" / larkspur.__name__ / "scripts" / "pca.dml"
    command("run", "--dir", named.folder, script, "X=loans", "k=2", cwd=tmp_path)
    components = np.loadtxt(tmp_path / "components.csv", delimiter=",")
    assert_allclose(components, PCA(2, client=client).fit("loans").components_, atol=1e-12)

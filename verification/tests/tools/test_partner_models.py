"""A bureau holds some of the credit data's columns, and the lenders hold the label."""

import larkspur
import numpy as np
import pytest
from larkspur import LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal
from sklearn import linear_model, metrics

from ...harness.cluster import running_cluster
from ..expect import completes, matches
from .credit import EXAMPLE, members
from .test_models import FAMILY, reference

BUREAU = ["Seniority", "Records", "Income", "Job", "Age"]
BAD = 'loans.Status == "bad"'


@pytest.fixture(scope="module")
def frame():
    return EXAMPLE["resampled"]("credit_data", 60_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, frame):
    data = tmp_path_factory.mktemp("bureau")
    EXAMPLE["deal"](frame.drop(columns=BUREAU).assign(Years=frame.Age), "loans", data, [70, 30])
    (data / "partner-1").mkdir()
    frame[BUREAU].sample(frac=1, random_state=1).to_csv(data / "partner-1" / "bureau.csv", index_label="key")
    with running_cluster(tmp_path_factory.mktemp("run"), data, rtt_ms=1, allow_masked_joins=True) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def joined(cluster):
    return larkspur.connect(cluster.folder)


def test_a_logit_on_the_bureaus_raw_columns_is_fitted_and_validated(joined, frame):
    model = LogisticRegression(penalty=None, client=joined).fit("bureau", BAD)
    bad = frame.Status == "bad"
    fit = reference(bad, model.preprocess(frame), FAMILY.Binomial())
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)
    found, auc = model.validate("bureau", BAD), metrics.roc_auc_score(bad, fit.fittedvalues)
    assert found.auc_bounds[0] <= auc <= found.auc_bounds[1] and found.auc == pytest.approx(auc, abs=0.005)
    assert found.log_loss == pytest.approx(metrics.log_loss(bad, fit.fittedvalues), rel=1e-9)


def test_a_logit_may_be_weighted_by_the_bureaus_column(joined, frame):
    model = LogisticRegression(penalty=None, client=joined).fit("bureau", BAD, ["Seniority"], sample_weight="Age")
    fit = linear_model.LogisticRegression(C=np.inf, solver="newton-cholesky", tol=1e-14)
    fit.fit(frame[["Seniority"]], frame.Status == "bad", sample_weight=frame.Age)
    assert_allclose(model.coef_, fit.coef_, rtol=1e-9)


def test_the_bureaus_weights_reach_the_weights_of_evidence(joined, frame):
    model = LogisticRegression(penalty=None, encoding="woe", client=joined)
    model.fit("bureau", BAD, ["Records"], sample_weight="Seniority")
    rates = ((frame.Status == "bad") * frame.Seniority).groupby(frame.Records).sum()
    rates /= frame.Seniority.groupby(frame.Records).sum()
    assert_allclose(model.predict_proba({"Records": rates.index})[:, 1], rates, rtol=1e-9)


def test_levels_that_merge_across_the_sites_are_pointed_out(joined):
    with pytest.warns(UserWarning, match="by their order and not by their risk"):
        joined.woe("bureau", "Job", BAD, where="Age < 23")


@pytest.mark.parametrize("column", ["Income", "Job"])
def test_weights_of_evidence_of_the_bureaus_columns(joined, frame, column):
    table = joined.woe("bureau", column, BAD).table
    bad, second = frame.Status == "bad", np.arange(len(frame)) >= 0.7 * len(frame)
    bins = members(frame[column], table)
    assert_array_equal(table.events, [np.sum(bad & rows) for rows in bins])
    assert len(bins) > 2 and min(np.sum(rows & side & second) for rows in bins for side in (bad, ~bad)) >= 50


def test_a_linear_model_may_mix_both_sides_columns_and_a_lasso_logit_may_not(joined, frame):
    columns = ["Amount", "bureau.Income"]
    model = Ridge(0, client=joined).fit("loans", "Price", columns)
    fit = reference(frame.Price, model.preprocess(frame), FAMILY.Gaussian())
    assert_allclose(model.summary().coefficient, fit.params, rtol=1e-9)
    with pytest.raises(errors.CrossSiteRows):
        LogisticRegression(penalty="l1", client=joined).fit("loans", BAD, columns)


def test_a_lenders_refusal_of_a_joined_ridge_is_not_hidden_by_the_fallback():
    class RefusingCall:
        def run(self, procedure, *_):
            raise {"ridge": errors.TooFewRows("north refused"), "glm": errors.CrossSiteRows("not linear")}[procedure]

    with pytest.raises(errors.TooFewRows, match="north refused"):
        Ridge()._solve(RefusingCall(), "glm", {"weight": None, "offset": None}, {}, pairs_are_common=True)


def test_expressions_of_both_sides_are_filled_when_a_model_is_validated(joined, frame):
    model = Ridge(0, client=joined).fit("loans", "Price", ["log(Amount)", "log(bureau.Income)"])
    r2 = metrics.r2_score(frame.Price, model.predict(frame))
    assert model.validate("loans", "Price").r2 == pytest.approx(r2, rel=1e-9)


BOTH = 'X = read("loans"); Z = read("bureau")\n'
AGES = {"X": 'X[, "Years"]', "Z": 'Z[, "Age"]'}


@pytest.mark.parametrize("holder, other", [("X", "Z"), ("Z", "X")])
def test_one_sides_fold_takes_the_same_borrowers_of_the_other_sides_columns(cluster, holder, other):
    def moments(side):
        kept = f'A = removeEmpty(target = {AGES[side]}, margin = "rows", select = fold(5, 7, {holder}) == 2)\n'
        return cluster.run(BOTH + kept + 'write(t(A) %*% A, "squares"); write(sum(A), "total")', {})

    matches(moments(other), **completes(moments(holder)).outputs)


def test_the_bureaus_folds_are_independent_of_the_lenders(cluster, frame):
    script = BOTH + 'write(sum((fold(2, 7, X) == 1) * (fold(2, 7, Z) == 1)), "n")'
    in_both = completes(cluster.run(script, {})).outputs["n"].item()
    assert abs(in_both - len(frame) / 4) < 6 * np.sqrt(len(frame) / 4)


@pytest.mark.parametrize(
    "model, dataset, label, columns",
    [
        (LogisticRegression(penalty=None), "bureau", BAD, ["Age", "Income", "Job"]),
        (Ridge(0), "loans", "Price", ["Amount", "bureau.Income", "bureau.Records"]),
    ],
)
def test_a_model_across_the_sites_is_cross_validated(joined, frame, model, dataset, label, columns):
    found = larkspur.cross_validate(model.set_params(client=joined), dataset, label, columns, cv=2)
    assert found.folds.rows.sum() == len(frame)
    assert [fit.provenance_["rows"] for fit in found.estimators] == list(len(frame) - found.folds.rows)
    measure, squared = ("log_loss", 1) if dataset == "bureau" else ("rmse", 2)
    mean = np.average(found.folds[measure] ** squared, weights=found.folds.rows)
    assert getattr(found.pooled, measure) ** squared == pytest.approx(mean, rel=1e-9)
    if measure == "rmse":
        assert found.pooled.r2 == pytest.approx(1 - mean / frame.Price.var(ddof=0), rel=1e-9)


def test_models_are_fitted_and_validated_under_the_other_sides_filter(joined, frame):
    cohort, where = frame[frame.Age > 30], "bureau.Age > 30"
    logit = LogisticRegression(penalty=None, client=joined).fit("bureau", BAD, ["Income", "Job"], where=where)
    fit = reference(cohort.Status == "bad", logit.preprocess(cohort), FAMILY.Binomial())
    assert_allclose(logit.summary().coefficient, fit.params, rtol=1e-9)
    found = logit.validate("bureau", BAD, where=where)
    assert found.log_loss == pytest.approx(metrics.log_loss(cohort.Status == "bad", fit.fittedvalues), rel=1e-9)

    ridge = Ridge(0, client=joined).fit("loans", "Price", ["Amount", "bureau.Income"], where=where)
    fit = reference(cohort.Price, ridge.preprocess(cohort), FAMILY.Gaussian())
    assert_allclose(ridge.summary().coefficient, fit.params, rtol=1e-9)
    found = ridge.validate("loans", "Price", where=where)
    assert found.r2 == pytest.approx(metrics.r2_score(cohort.Price, fit.fittedvalues), rel=1e-9)

"""What a model's validators ask for, on the 4,454 public loans, at three lenders that admit only the library."""

import json

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import GridSearchCV, LogisticRegression, Ridge, SequentialFeatureSelector, errors
from numpy.testing import assert_allclose
from sklearn import base, linear_model, metrics

from ...harness.cluster import running_cluster
from .credit import BAD, EXAMPLE
from .engines import TABLE, queried
from .ranking import assert_ranks
from .real_keys import terms_of
from .test_library import POLICY, in_jobs

COLUMNS = ["Seniority", "Age", "Amount", "Price", "Time", "Expenses", "Records"]


@pytest.fixture(scope="module")
def rows():
    return EXAMPLE["original"]("credit_data").assign(lender=np.repeat([1, 2, 3], [2672, 1470, 312]))


@pytest.fixture(scope="module")
def bad(rows):
    return (rows.Status == "bad").to_numpy()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, rows):
    """The smallest lender has under 100 defaults, so a fit keeps `Records` only because they are declared."""
    folder = tmp_path_factory.mktemp("validators")
    assert (EXAMPLE["deal"](rows[["Status", *COLUMNS]], "loans", folder / "data", [60, 33, 7]) == rows.lender).all()
    terms = {"segments": {}, "weights": {"loans": ["Amount"]}, "outcomes": {"loans": ["Status"]}}
    (folder / "policy.json").write_text(json.dumps(POLICY | terms))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@pytest.fixture(scope="module")
def large(client):
    return client.without("lender-03")


@pytest.fixture(scope="module")
def model(client):
    return LogisticRegression(penalty=None, client=client).fit("loans", BAD, COLUMNS)


def test_bounds_are_narrow_where_a_small_lender_allows_one_bin(cluster, model, rows, bad):
    with terms_of(cluster, "lender-03", outcomes={}):
        found = model.validate("loans", BAD)
    assert len(found.calibration) == 1
    assert_ranks(found, bad, model.decision_function(rows))
    # Without blurring they are 0.057 and 0.087 wide. It adds up to 0.005, by each cluster's secret.
    assert np.ptp(found.auc_bounds) < 0.066 and np.ptp(found.ks_bounds) < 0.1
    low, high = found.auc_interval()
    assert low < found.auc < high and high - low == pytest.approx(2 * 1.96 * found.auc_std_error, rel=0.01)


def test_a_weighted_validation(client, model, rows, bad):
    found, p = model.validate("loans", BAD, sample_weight="Amount"), model.predict_proba(rows)[:, 1]
    assert_ranks(found, bad, p, rows.Amount)
    assert (found.rows, found.events) == (len(rows), bad.sum())
    assert found.log_loss == pytest.approx(metrics.log_loss(bad, p, sample_weight=rows.Amount), rel=1e-9)
    assert_ranks(client.validate("loans", "Price", BAD, sample_weight="Amount"), bad, rows.Price, rows.Amount)
    with pytest.raises(errors.PolicyDenied, match="weight"):
        model.validate("loans", BAD, sample_weight="Price")


@pytest.mark.parametrize("dialect", ["duckdb", "sqlite"])
def test_the_scorecard_as_sql(model, rows, dialect):
    card = model.scorecard()
    assert_allclose(queried(dialect, card.to_sql(TABLE, dialect=dialect), rows).score, card.score(rows), rtol=1e-12)


def test_a_grid_is_one_job_and_scores_as_each_cross_validation_would(large, rows, bad):
    search = GridSearchCV(LogisticRegression(client=large), {"C": np.logspace(-5, 1, 4)}, cv=3, seed=7)
    with in_jobs(large, 1 + 2):
        search.fit("loans", BAD, COLUMNS)
    results = pd.DataFrame(search.cv_results_)
    for at in (0, 2):
        alone = LogisticRegression(**results.params[at], client=large)
        losses = larkspur.cross_validate(alone, "loans", BAD, COLUMNS, cv=3, seed=7).folds.log_loss
        assert_allclose(-results.filter(like="split").loc[at], losses, rtol=1e-9)
    assert results.rank_test_score[search.best_index_] == 1 and results.rank_test_score[0] == 4
    best, kept = search.best_estimator_, rows.lender < 3
    pooled = linear_model.LogisticRegression(**search.best_params_, solver="newton-cholesky", tol=1e-12)
    assert_allclose(best.coef_, pooled.fit(best.preprocess(rows[kept]), bad[kept]).coef_, rtol=1e-7)
    with pytest.raises(errors.PolicyDenied, match="digit"):
        large.run(search.result_.script, search.result_.args | {"Cs": "1 1.0001 1 1"})


def stepwise(cost, direction):
    chosen = set(COLUMNS if direction == "backward" else [])
    costs = [cost(chosen)] if chosen else []
    while True:
        moves = [name for name in COLUMNS if direction != ("forward" if name in chosen else "backward")]
        best = min(filter(None, (chosen ^ {name} for name in moves)), key=cost, default=chosen)
        if costs and cost(best) >= costs[-1]:
            return chosen, costs
        chosen, costs = best, [*costs, cost(best)]


@pytest.mark.parametrize("direction, scoring", [("forward", "aic"), ("backward", "bic"), ("both", "bic")])
def test_stepwise_selection_takes_the_steps_that_statsmodels_would(client, model, rows, bad, direction, scoring):
    features = model.preprocess(rows).set_axis(COLUMNS, axis=1)

    def cost(names):
        return getattr(sm.Logit(bad, features[sorted(names)].assign(one=1)).fit(tol=1e-12, disp=False), scoring)

    with in_jobs(client, 1 + 2):
        found = SequentialFeatureSelector(model, direction=direction, scoring=scoring).fit("loans", BAD, COLUMNS)
    chosen, costs = stepwise(cost, direction)
    assert set(found.get_feature_names_out()) == chosen == set(found.best_estimator_.feature_names_in_) != set(COLUMNS)
    assert_allclose(found.steps_[scoring], costs, rtol=1e-9)


def test_selection_by_cross_validation_with_a_column_of_several_features(large):
    model = Ridge(encoding={"Age": "onehot", "Seniority": "onehot"}, bins={"Age": 3, "Seniority": 2}, client=large)
    columns = ["Age", "Seniority", "Amount"]
    found = SequentialFeatureSelector(model, n_features_to_select=2, cv=2).fit("loans", "Price", columns)
    assert found.steps_.added[1] == "Amount" and found.get_support().sum() == 2
    folds = larkspur.cross_validate(found.best_estimator_, "loans", "Price", found.get_feature_names_out(), cv=2).folds
    assert found.steps_.loss[2] == pytest.approx(np.mean(folds.rmse**2), rel=1e-9)


def test_results_without_each_lender(model, rows, bad):
    found = larkspur.leave_one_lender_out(model, "loans", BAD, COLUMNS)
    assert list(found.measures.index) == ["(none)", "lender-01", "lender-02", "lender-03"] and not found.refused
    for lender, name in enumerate(found.measures.index):
        kept = rows.lender != lender
        fit = sm.Logit(bad[kept], model.preprocess(rows[kept]).assign(one=1)).fit(tol=1e-12, disp=False)
        assert_allclose(found.coefficients.loc[name], fit.params, rtol=1e-8)
        assert found.measures.auc[name] == pytest.approx(metrics.roc_auc_score(bad[kept], fit.fittedvalues), abs=0.01)


@pytest.mark.parametrize(
    "search, options, message",
    [
        (GridSearchCV, {"param_grid": {"bins": [1]}}, "a parameter in param_grid"),
        (GridSearchCV, {"param_grid": {"alpha": [1]}}, "no parameter 'alpha'"),
        (GridSearchCV, {"param_grid": {"C": 1}}, "a list of numbers"),
        (GridSearchCV, {"param_grid": {"C": [0.1]}}, "penalty is None"),
        (SequentialFeatureSelector, {"n_features_to_select": 8}, "from 1 to 7"),
        (SequentialFeatureSelector, {"scoring": "r2"}, "scoring must be"),
    ],
)
def test_a_mistake_costs_no_job(client, model, search, options, message):
    with in_jobs(client, 0), pytest.raises(ValueError, match=message):
        search(base.clone(model), **options).fit("loans", BAD, COLUMNS)

"""The client at sites whose policy admits the library, and no other script."""

import json
from contextlib import contextmanager

import larkspur
import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from larkspur import PCA, LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal
from sklearn import metrics

from ...harness.cluster import running_cluster
from .credit import members

POLICY = {
    "threshold": 50,
    "analysts": ["*"],
    "datasets": ["*"],
    "scripts": ["library"],
    "masked_joins_with": ["*"],
    "segments": {"loans": {"term": [], "issued": ["2021-01-01", "2022-01-01"]}},
    "fold_seeds": [0, 7],
}
ROWS, MONTH = 27000, 3000
COLUMNS = ["log(income)", "debt", "home"]


def _loans() -> pd.DataFrame:
    random, rows = np.random.default_rng(1580), ROWS + MONTH
    income, debt = np.round(random.lognormal(10, 0.5, rows)), random.gamma(3, 1000, rows)
    home = random.choice(["own", "rent", "family", "boat"], rows, p=[0.4, 0.35, 0.22, 0.03])
    risk = 10 - np.log(income) + debt / 5000 + 0.5 * (home == "rent") - 1.5
    return pd.DataFrame(
        {
            "income": income,
            "debt": np.where(random.random(rows) < 0.1, np.nan, debt),
            "home": home,
            "term": random.choice(["long", "short"], rows, p=[0.7, 0.3]),
            "issued": pd.Timestamp("2020-01-01") + pd.to_timedelta(random.integers(0, 1095, rows), "D"),
            "bad": (random.logistic(size=rows) < risk).astype(int),
        }
    )


LATER = _loans()
LOANS = LATER[:ROWS]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("library")
    for site, rows in {"north": LOANS[:15000], "south": LOANS[15000:]}.items():
        (folder / "data" / site).mkdir(parents=True)
        rows.to_csv(folder / "data" / site / "loans.csv", index_label="key")
    (folder / "policy.json").write_text(json.dumps(POLICY))
    with running_cluster(folder / "run", folder / "data", rtt_ms=0, policy=folder / "policy.json") as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


@pytest.fixture(scope="module")
def client(cluster):
    return larkspur.connect(cluster.folder)


@contextmanager
def in_jobs(client, count):
    before = len(client.jobs())
    yield
    assert len(client.jobs()) - before == count


def assert_matches_statsmodels(model, rows):
    fit = sm.Logit(rows.bad, model.preprocess(rows).assign(one=1)).fit(tol=1e-13, disp=False)
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)


def assert_is_the_validation(found, model, rows):
    predictions = model.predict_proba(rows)[:, 1]
    assert found.auc == pytest.approx(metrics.roc_auc_score(rows.bad, predictions), abs=0.003)
    assert found.log_loss == pytest.approx(metrics.log_loss(rows.bad, predictions), rel=1e-9)


def test_a_script_of_ones_own_is_denied(client):
    with pytest.raises(errors.PolicyDenied):
        client.run('write(sum(read("loans")[, "income"]), "total")')


def test_describe_is_one_job(client):
    with in_jobs(client, 1):
        found = client.describe("loans", where='term == "long"').loc[["income", "debt"]]
    expected = LOANS[LOANS.term == "long"][["income", "debt"]].describe().T
    assert_allclose(found[["count", "mean", "std"]], expected[["count", "mean", "std"]], rtol=1e-9)
    assert_allclose(found["50%"], expected["50%"], rtol=0.02)


@pytest.mark.parametrize("encoding", ["auto", "woe"])
def test_a_logit_is_fitted_in_two_jobs_and_validated_in_one(client, encoding, tmp_path):
    early = LOANS.issued < "2022-01-01"
    model = LogisticRegression(penalty=None, encoding=encoding, client=client)
    with in_jobs(client, 2):
        model.fit("loans", "bad", COLUMNS, where='issued < "2022-01-01"')
    assert_matches_statsmodels(model, LOANS[early])
    again = client.run(model.result_.script, model.result_.args)
    assert_allclose(again["coefficients"], model.result_["coefficients"], rtol=1e-9)
    model.save(tmp_path / "model.json")
    with in_jobs(client, 1):
        found = larkspur.load(tmp_path / "model.json", client).validate("loans", "bad", where='issued >= "2022-01-01"')
    assert_is_the_validation(found, model, LOANS[~early])


def test_a_cross_validation_is_two_jobs_and_fits_what_each_fold_alone_would(client):
    model, long = LogisticRegression(C=0.1, encoding={"home": "woe"}, client=client), 'term == "long"'
    with in_jobs(client, 2):
        found = larkspur.cross_validate(model, "loans", "bad", COLUMNS, cv=3, seed=7, where=long)
    model.fit("loans", "bad", COLUMNS, where=f"{long} and fold(3, 7) != 2")
    assert_allclose(found.estimators[1].summary(), model.summary(), rtol=1e-7)
    for fitted in (model, found.estimators[1]):
        alone = fitted.validate("loans", "bad", where=f"{long} and fold(3, 7) == 2")
        assert_allclose(found.folds.loc[2, ["rows", "log_loss"]], [alone.rows, alone.log_loss])
        # A whole cohort's AUC takes more harmonics than a fold's, so the two may draw different blurs.
        assert found.folds.auc[2] == pytest.approx(alone.auc, abs=0.002)
    assert found.pooled.log_loss == pytest.approx(np.average(found.folds.log_loss, weights=found.folds.rows), rel=1e-9)


def test_the_other_summaries_are_one_job_each(client):
    with in_jobs(client, 7):
        assert client.count("loans", where='term == "short"') == (LOANS.term == "short").sum()
        assert client.quantiles("loans", "income", 0.9).eval(f"lower <= {LOANS.income.quantile(0.9)} <= upper").all()
        tables = client.histogram("loans", "home"), client.woe("loans", "home", "bad").table
        means = client.means("loans", "debt", by="home")
        shift = client.psi("loans", "debt", expected='term == "long"', actual='term == "short"').table
        assert_allclose(client.correlation("loans", ["income", "debt"]), LOANS[["income", "debt"]].corr(), rtol=1e-9)
    for table in tables:
        assert_array_equal(table["count"], np.sum(members(LOANS.home, table), axis=1))
    assert_allclose(means.debt, [LOANS.debt[rows].mean() for rows in members(LOANS.home, means)], rtol=1e-9)
    assert_array_equal(shift.actual_count, np.sum(members(LOANS.debt[LOANS.term == "short"], shift), axis=1))


def test_ridge_and_pca(client):
    model = Ridge(0, client=client).fit("loans", "bad", COLUMNS)
    fit = sm.OLS(LOANS.bad, model.preprocess(LOANS).assign(one=1)).fit()
    assert_allclose(model.summary().coefficient, fit.params, rtol=1e-9)
    assert model.score("loans", "bad") == pytest.approx(fit.rsquared, rel=1e-9)
    components = PCA(client=client).fit("loans", columns=["income", "debt", "bad"])
    variances = np.linalg.eigvalsh(components.preprocess(LOANS).corr())[::-1]
    assert_allclose(components.explained_variance_ratio_, variances / 3, rtol=1e-9)


def test_numbers_that_are_typed_in_never_reach_the_rows(client):
    with pytest.raises(errors.PolicyDenied, match="fill"):
        LogisticRegression(impute=1234.5, client=client).fit("loans", "bad", COLUMNS)
    model = LogisticRegression(client=client).fit("loans", "bad", COLUMNS)
    model.coef_ *= 1000
    with pytest.raises(errors.PolicyDenied, match="model"):
        model.validate("loans", "bad")


def test_no_column_is_summed_in_the_bins_of_a_derived_number(client):
    with pytest.raises(errors.PolicyDenied, match="grouped by a derived number"):
        client.means("loans", "debt", by="log(1 + income)")
    with pytest.raises(errors.ScriptError, match="no one-hot bins"):
        Ridge(0, encoding="onehot", client=client).fit("loans", "bad", ["log(1 + income)"])
    assert len(Ridge(0, encoding="onehot", client=client).fit("loans", "bad", ["income"]).summary()) > 2


def test_a_new_month_needs_no_approval(cluster, client, tmp_path):
    model = LogisticRegression(penalty=None, encoding="woe", client=client).fit("loans", "bad", COLUMNS)
    LATER[15000:].to_csv(tmp_path / "loans.csv", index_label="key")
    cluster.command("publish", "south", tmp_path)
    assert_is_the_validation(model.validate("loans", "bad"), model, LATER)
    assert_matches_statsmodels(model.fit("loans", "bad", COLUMNS), LATER)

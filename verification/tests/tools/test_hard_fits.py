"""Fits whose optimum is hard to reach: along a dependence that only a penalty holds, or with scores far in a tail."""

import larkspur
import numpy as np
import pandas as pd
import pytest
from larkspur import GLM, LogisticRegression, Ridge, errors
from larkspur._information import approximate_errors
from numpy.testing import assert_allclose
from scipy.special import log_ndtr
from scipy.stats import norm

from ...harness.cluster import running_cluster

ROWS = 8000


def _loans() -> pd.DataFrame:
    random = np.random.default_rng(1345)
    x, z, noise = random.normal(size=(3, ROWS))
    far = np.arange(ROWS) % 40 == 0
    columns = {"x": x, "z": z, "net": np.round(2000 * (5 + x)), "y": (noise < x).astype(int), "t": x + noise}
    columns["odd"] = np.where(far, 30 + z, x)
    columns["late"] = np.where(far, 0, columns["y"])
    columns["share"] = np.where(far, 1e-4, 1)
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


@pytest.mark.parametrize("model, label", [(LogisticRegression(), "y"), (Ridge(), "t")], ids=["logistic", "ridge"])
def test_a_fit_without_a_hessian_does_not_stop_short_along_a_dependence(client, monkeypatch, model, label):
    """An L2 penalty gives a column's multiple that multiple of its coefficient. BFGS stops with the two exchanged."""
    monkeypatch.setattr(larkspur._estimator.Estimator, "_pairs_are_common", lambda *_: False)
    model.set_params(client=client)
    with pytest.raises(errors.NumericallyUnstable, match="do not determine the coefficients"):
        model.fit("loans", label, ["net", "net * 1.001"])
    first, second = np.ravel(model.fit("loans", label, ["x", "x * 1.001"]).coef_)
    assert second / first == pytest.approx(1.001, rel=1e-9)


def test_approximate_errors_along_a_dependence_are_those_of_the_single_column():
    """Two copies under the penalty 1 are each half of one column under the penalty 1/2."""
    design, penalty = LOANS[["net", "net"]].assign(one=1).to_numpy(), np.array([1.0, 1, 0])
    found = approximate_errors(design.T @ design + np.diag(penalty), np.zeros((3, 3)), [1, 1, 1], penalty[:, None])
    scatter = LOANS.net.var() * (ROWS - 1)
    assert_allclose(found[:2], np.sqrt(scatter) / (scatter + 0.5) / 2, rtol=1e-3)


def _probit_slope(s, y):
    side = 2 * y - 1
    return side * np.exp(norm.logpdf(s) - log_ndtr(side * s))


def _cloglog_slope(s, y):
    return np.exp(s) * np.where(y == 1, np.exp(-np.exp(s)) / -np.expm1(-np.exp(s)), -1)


@pytest.mark.parametrize(
    "link, slope, column, beyond",
    [("probit", _probit_slope, "odd", 15), ("cloglog", _cloglog_slope, "odd / (1 + abs(odd) / 12)", 6)],
    ids=["probit", "cloglog"],
)
def test_a_row_far_on_the_wrong_side_pulls_with_its_whole_score(client, link, slope, column, beyond):
    model = GLM("binomial", link, client=client).fit("loans", "late", [column], sample_weight="share")
    design = model.preprocess(LOANS).assign(one=1).to_numpy()
    scores = design @ np.append(model.coef_, model.intercept_)
    assert scores.max() > beyond
    assert_allclose(design.T @ (LOANS.share * slope(scores, LOANS.late)) / ROWS, 0, atol=1e-10)

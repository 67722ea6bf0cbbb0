"""A bureau holds some of the credit data's columns, and the lenders hold the label."""

import larkspur
import numpy as np
import pytest
from larkspur import LogisticRegression, Ridge, errors
from numpy.testing import assert_allclose, assert_array_equal
from sklearn import metrics

from ...harness.cluster import running_cluster
from .credit import EXAMPLE, members
from .test_models import FAMILY, reference

BUREAU = ["Seniority", "Records", "Income", "Job", "Age"]
BAD = 'loans.Status == "bad"'


@pytest.fixture(scope="module")
def frame():
    return EXAMPLE["resampled"]("credit_data", 60_000)


@pytest.fixture(scope="module")
def joined(tmp_path_factory, frame):
    data = tmp_path_factory.mktemp("bureau")
    EXAMPLE["deal"](frame.drop(columns=BUREAU), "loans", data, [70, 30])
    (data / "partner-1").mkdir()
    frame[BUREAU].sample(frac=1, random_state=1).to_csv(data / "partner-1" / "bureau.csv", index_label="key")
    with running_cluster(tmp_path_factory.mktemp("run"), data, rtt_ms=1, allow_masked_joins=True) as cluster:
        yield larkspur.connect(cluster.folder)
        assert cluster.failed_audits() == {}


def test_a_logit_on_the_bureaus_raw_columns_is_fitted_and_validated(joined, frame):
    model = LogisticRegression(penalty=None, client=joined).fit("bureau", BAD)
    bad = frame.Status == "bad"
    fit = reference(bad, model.preprocess(frame), FAMILY.Binomial())
    assert_allclose(model.summary()[["coefficient", "std_error"]].T, [fit.params, fit.bse], rtol=1e-9)
    found, auc = model.validate("bureau", BAD), metrics.roc_auc_score(bad, fit.fittedvalues)
    assert found.auc_bounds[0] <= auc <= found.auc_bounds[1] and found.auc == pytest.approx(auc, abs=0.005)
    assert found.log_loss == pytest.approx(metrics.log_loss(bad, fit.fittedvalues), rel=1e-9)


@pytest.mark.parametrize("column", ["Income", "Job"])
def test_weights_of_evidence_of_the_bureaus_columns(joined, frame, column):
    table = joined.woe("bureau", column, BAD).table
    bad, second = frame.Status == "bad", np.arange(len(frame)) >= 0.7 * len(frame)
    bins = members(frame[column], table)
    assert_array_equal(table.events, [np.sum(bad & rows) for rows in bins])
    assert len(bins) > 2 and min(np.sum(rows & side & second) for rows in bins for side in (bad, ~bad)) >= 50


def test_only_a_linear_model_may_mix_both_sides_columns(joined, frame):
    columns = ["Amount", "bureau.Income"]
    model = Ridge(0, client=joined).fit("loans", "Price", columns)
    fit = reference(frame.Price, model.preprocess(frame), FAMILY.Gaussian())
    assert_allclose(model.summary().coefficient, fit.params, rtol=1e-9)
    with pytest.raises(errors.CrossSiteRows):
        LogisticRegression(client=joined).fit("loans", BAD, columns)

"""The AUC, its standard error and the KS of pooled rows."""

import numpy as np
import pytest
from sklearn import metrics


def delong(y, scores, weights):
    places = np.unique(scores, return_inverse=True)[1]
    variance = 0
    for own in (y, ~y):
        others = np.bincount(places, weights * ~own) / weights[~own].sum()
        outranked, w = (np.cumsum(others) - others / 2)[places[own]], weights[own]
        variance += np.sum((w * (outranked - np.average(outranked, weights=w))) ** 2) / (w.sum() ** 2 - np.sum(w**2))
    return np.sqrt(variance)


def assert_ranks(found, y, scores, weights=None):
    y, weights = np.asarray(y, bool), np.ones(len(y)) if weights is None else np.asarray(weights, float)
    fpr, tpr, _ = metrics.roc_curve(y, np.unique(scores, return_inverse=True)[1], sample_weight=weights)
    auc, ks, error = metrics.auc(fpr, tpr), abs(tpr - fpr).max(), delong(y, scores, weights)
    print(f"{found}: AUC off by {found.auc - auc:.1e}, KS by {found.ks - ks:.1e}, error {found.auc_std_error / error:.4f}")
    assert found.auc_bounds[0] - 1e-9 <= auc <= found.auc_bounds[1] + 1e-9
    assert found.ks_bounds[0] - 1e-9 <= ks <= found.ks_bounds[1] + 1e-9
    assert found.auc == pytest.approx(auc, abs=0.005) and found.ks == pytest.approx(ks, abs=0.03)
    assert found.auc_std_error == pytest.approx(error, rel=0.05)

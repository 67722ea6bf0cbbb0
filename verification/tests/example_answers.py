"""For each script in examples/: its arguments, and its outputs by NumPy."""

import numpy as np

from . import references
from .references import ridge, sigmoid, standardize, with_ones

RIDGE = {"X": "loans", "Y": "margins", "B": "beta"}
LOGISTIC = {"X": "loans", "Y": "defaults", "B": "beta"}
PCA = {"X": "loans", "V": "components", "L": "variances"}


def dense(book):
    return np.ascontiguousarray(book["loans"][:, :360])


def _weighted(book):
    return {"beta": ridge(with_ones(dense(book)), book["margins"], np.r_[np.ones(360), 0], book["exposures"])}


def _standardized(book):
    x, y = dense(book), book["margins"]
    slopes = ridge(standardize(x), y - y.mean(), 1.0)[:, 0] / x.std(axis=0, ddof=1)
    return {"beta": np.r_[slopes, y.mean() - x.mean(axis=0) @ slopes]}


def _cohort(book):
    inside = book["loans"][:, 364] < 0.4
    return {"beta": ridge(dense(book)[inside], book["margins"][inside], 1.0)}


def _momentum(book):
    beta, losses = references.descend(with_ones(dense(book)), book["defaults"], 40, 0.05, 0.001, 0.9, nesterov=True)
    return {"beta": beta, "losses": losses}


def _irls(book):
    beta, hessian = references.newton(with_ones(dense(book)), book["defaults"], 1.0)
    return {"beta": beta, "errors": np.sqrt(np.diag(np.linalg.inv(hessian)))}


def _binning(book):
    band = np.minimum(book["loans"][:, 360] * 4, 3).astype(int)
    total, bad = np.bincount(band), np.bincount(band, book["defaults"][:, 0])
    good = total - bad
    return {"table": np.column_stack([total, bad, np.log(good / good.sum() / (bad / bad.sum()))])}


def _validation(book):
    x, y, train = with_ones(book["loans"][:, :40]), book["defaults"], book["loans"][:, 373] <= 7
    z, y = x[~train] @ references.newton(x[train], y[train], 0)[0], y[~train]
    return {"measures": [[references.log_loss(z, y), np.mean((sigmoid(z) - y) ** 2), sigmoid(z).mean(), y.mean()]]}


def _partner(book):
    joined = np.hstack([dense(book), book["bureau"]])
    return {"statistics": [joined.mean(axis=0), joined.std(axis=0, ddof=1)]}


EXAMPLES = {
    "ridge-cg": (RIDGE, lambda book: {"beta": ridge(dense(book), book["margins"], 1.0)}),
    "ridge-cg-weighted": (RIDGE | {"W": "exposures"}, _weighted),
    "ridge-cg-standardized": (RIDGE, _standardized),
    "ridge-cg-cohort": (RIDGE, _cohort),
    "ridge-cg-carried": (RIDGE | {"reg": 25}, lambda book: {"beta": ridge(dense(book), book["margins"], 25)}),
    "pca": (PCA, lambda book: references.pca(dense(book), 5)),
    "logistic-descent": (
        LOGISTIC | {"iterations": 60},
        lambda book: {"beta": references.descend(with_ones(dense(book)), book["defaults"], 60, 0.08, 0.001)[0]},
    ),
    "logistic-momentum": (LOGISTIC | {"iterations": 40, "L": "losses"}, _momentum),
    "logistic-line-search": (
        LOGISTIC,
        lambda book: {"beta": references.line_search(with_ones(dense(book)), book["defaults"], 25, 0.001)},
    ),
    "logistic-irls": (LOGISTIC | {"S": "errors"}, _irls),
    "logistic-newton-cg": (LOGISTIC, lambda book: {"beta": _irls(book)["beta"]}),
    "binning": ({"X": "loans", "Y": "defaults", "T": "table"}, _binning),
    "validation": ({"X": "loans", "Y": "defaults", "M": "measures"}, _validation),
    "partner-statistics": ({"X": "loans", "Z": "bureau", "S": "statistics"}, _partner),
}

"""Each link's mean as a function of the linear predictor, for scoring. glm.dml has the same, with their slopes."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from . import _dml
from ._labels import Matrix

NORMAL_NODES = (np.arange(13) / 2 + 0.25) ** 2


class Link(NamedTuple):
    dml: Callable[[str], str]
    mean: Callable[[Matrix], Matrix]
    mean_of_complement: Callable[[Matrix], Matrix] | None = None

    def complement(self, scores: Matrix) -> Matrix:
        """One less the mean, with all its digits where that is small."""
        return self.mean_of_complement(scores) if self.mean_of_complement else 1 - self.mean(scores)


def _logistic(scores: Matrix) -> Matrix:
    return np.exp(-np.logaddexp(0, -scores))


def _normal(scores: Matrix) -> Matrix:
    return np.array([math.erfc(-score / math.sqrt(2)) / 2 for score in scores])


def _normal_dml(s: str) -> str:
    """A logistic function less an odd part. See `scaledTail` in glm.dml."""
    return f"1 / (1 + exp(-sqrt(8) * pi * {s})) - {s} * exp(-{s} ^ 2 / 2) * ({_series_dml(s)}) / (sqrt(8) * pi)"


def _series_dml(s: str) -> str:
    return f'(1 / outer({s} ^ 2 / 2, {_dml.row(NORMAL_NODES)}, "+")) %*% t({_dml.row(np.exp(-NORMAL_NODES))})'


# In the order of `linkNames` in features.dml.
LINKS = {
    "identity": Link("{}".format, lambda s: s),
    "log": Link("exp({})".format, np.exp),
    "inverse": Link("1 / {}".format, np.reciprocal),
    "sqrt": Link("{} ^ 2".format, np.square),
    "logit": Link("1 / (1 + exp(-{}))".format, _logistic, lambda s: _logistic(-s)),
    "probit": Link(_normal_dml, _normal, lambda s: _normal(-s)),
    "cloglog": Link("1 - exp(-exp({}))".format, lambda s: -np.expm1(-np.exp(s)), lambda s: np.exp(-np.exp(s))),
}

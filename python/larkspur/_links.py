"""Each link's mean as a function of the linear predictor, for scoring. glm.dml has the same, with their slopes."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from . import _dml
from ._labels import Matrix


class Link(NamedTuple):
    dml: Callable[[str], str]
    mean: Callable[[Matrix], Matrix]
    mean_of_complement: Callable[[Matrix], Matrix] | None = None
    logs_dml: Callable[[str], tuple[str, str]] | None = None
    """The logarithms of a probability and of its complement, from the score: the probability itself rounds to 0 or 1."""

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
    nodes = (np.arange(13) / 2 + 0.25) ** 2
    return f'(1 / outer({s} ^ 2 / 2, {_dml.row(nodes)}, "+")) %*% t({_dml.row(np.exp(-nodes))})'


def _normal_logs(s: str) -> tuple[str, str]:
    """The smaller tail is that of `_normal_dml` with exp(-s ^ 2 / 2) taken out, and its pole counts only near 0.

    The log of the larger tail follows from it. Each class takes one or the other without a branch, which would be a filter.
    """

    def tail(t: str) -> str:
        near = f"min({t}, sqrt(8) * pi)"
        pole = f"exp({near} ^ 2 / 2) / (1 + exp(sqrt(8) * pi * {near}))"
        return f"(log({pole} + {t} * ({_series_dml(t)}) / (sqrt(8) * pi)) - {t} ^ 2 / 2)"

    above, below = tail(f"max({s}, 0)"), tail(f"max(-{s}, 0)")
    return f"({below} + log(2 - 2 * exp({above})))", f"({above} + log(2 - 2 * exp({below})))"


def _logistic_logs(s: str) -> tuple[str, str]:
    shared = f"log(1 + exp(-abs({s})))"
    return f"(min({s}, 0) - {shared})", f"(min(-{s}, 0) - {shared})"


def _cloglog_logs(s: str) -> tuple[str, str]:
    """Below -40 the log of the probability is the score. Past 709 exp overflows, which would spoil the events' sum."""
    rate = f"exp(min(max({s}, -40), 6))"
    return f"(log(tanh({rate} / 2) * (1 + exp(-{rate}))) + min({s} + 40, 0))", f"(-exp(min({s}, 709)))"


LINKS = {
    "identity": Link("{}".format, lambda s: s),
    "log": Link("exp({})".format, np.exp),
    "inverse": Link("1 / {}".format, np.reciprocal),
    "sqrt": Link("{} ^ 2".format, np.square),
    "logit": Link("1 / (1 + exp(-{}))".format, _logistic, lambda s: _logistic(-s), _logistic_logs),
    "probit": Link(_normal_dml, _normal, lambda s: _normal(-s), _normal_logs),
    "cloglog": Link(
        "1 - exp(-exp({}))".format, lambda s: -np.expm1(-np.exp(s)), lambda s: np.exp(-np.exp(s)), _cloglog_logs
    ),
}

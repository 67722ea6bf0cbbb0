"""Cross-validation on the sites' own folds."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _arguments, errors
from ._labels import table
from ._library import unpacked
from ._linear_model import LinearModel
from ._selection import Columns
from ._snapshot import restarting
from .job import Result
from .validation import RegressionValidation, judged

MEASURES = {True: ("rows", "auc", "ks", "log_loss", "brier", "resolution"), False: ("rows", "r2", "rmse", "mae")}


@dataclass(frozen=True, repr=False)
class CrossValidation:
    """`folds` has each fold's measures, which are NaN if the fold alone is too small at some lender.

    `pooled` validates all the rows at once, each scored by the one of the `estimators` that did not see it.
    """

    folds: Any
    pooled: Any
    estimators: list[Any]

    def __repr__(self) -> str:
        return f"{self.folds!r}\nout of fold: {self.pooled!r}"


@restarting
def cross_validate(
    model: LinearModel,
    X: str,
    y: str,
    columns: Columns = None,
    *,
    cv: int = 5,
    seed: int = 0,
    where: str | None = None,
    sample_weight: str | None = None,
    offset: str | None = None,
    score_weight: str | None = None,
) -> CrossValidation:
    """Fits a copy of the model, with its own bins and imputations, without each fold of `fold(cv, seed)`.

    The folds are fitted in one job, so each site serves them from the same passes over its rows.
    `sample_weight` weighs the rows in the fits, and `score_weight` in the measures.
    """
    first, split, numbers = unfitted(model), folds_of(cv, seed), range(1, cv + 1)
    call = first._call(X, where)
    call.require_number("score_weight", score_weight)
    estimators = [unfitted(model) for _ in numbers]
    first._fit(estimators, first._checked(call, y, columns, sample_weight, offset), split)
    result = estimators[0]._measure(call, y, {"folds": split, "weight": call.weight(score_weight)})

    def held_out(number: int) -> Any:
        try:
            return judged(result, number, y)
        except errors.TooFewRows:
            return None

    validations = list(map(held_out, numbers))
    pooled = judged(result, 0, y) or _combined(validations, result)
    return CrossValidation(measures_of(first, validations, numbers), pooled, estimators)


def unfitted(model: LinearModel) -> LinearModel:
    """Another model with the same parameters."""
    if not isinstance(model, LinearModel):
        raise TypeError(f"only a Ridge, a LogisticRegression or a GLM can be cross-validated, not {model!r}")
    return type(model)(**model.get_params())


def folds_of(cv: int, seed: int) -> str:
    _arguments.whole_number("cv", cv, 2)
    _arguments.whole_number("seed", seed, 0)
    return f"fold({cv}, {seed})"


def measures_of(model: LinearModel, validations: Sequence[Any], index: Sequence[Any]) -> Any:
    """A table with a row for each validation, which is NaN for None."""
    names = MEASURES[model._has_classes]
    return table({name: [getattr(one, name, math.nan) for one in validations] for name in names}, index)


def _combined(folds: list[RegressionValidation | None], result: Result) -> RegressionValidation:
    """A prediction that mixes two sides' columns differently in each fold is no masked product, but its measures add up."""
    found = [fold for fold in folds if fold is not None]
    if len(found) < len(folds):
        raise errors.TooFewRows("some fold is too small to be validated across the sites", "Use fewer folds.")
    rows = [fold.rows for fold in found]
    sizes = [unpacked(result[f"errors {number + 1}"])[0, -1] for number in range(len(found))]
    measures = np.array([[fold.rmse**2, fold.r2, fold.mean_observed, fold.mean_predicted] for fold in found])
    squares, _, observed, predicted = np.average(measures, axis=0, weights=sizes).tolist()
    variance = float(np.average(measures[:, 0] / (1 - measures[:, 1]) + (measures[:, 2] - observed) ** 2, weights=sizes))
    return RegressionValidation(sum(rows), 1 - squares / variance, math.sqrt(squares), math.nan, observed, predicted)

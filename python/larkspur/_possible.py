"""The predictions that a model can make at all, whatever the rows. They narrow what is known of a band of its score."""

import math
from typing import TYPE_CHECKING

import numpy as np

from ._encoders import Binned, Encoder
from ._labels import Matrix
from ._links import LINKS

if TYPE_CHECKING:
    from ._linear_model import LinearModel

MOST_PREDICTIONS = 4096


def predictions_of(model: "LinearModel") -> Matrix | None:
    """In order, if every column is binned and there are few."""
    scores = np.ravel(model.intercept_)
    for encoder, slopes in model._slopes():
        if not isinstance(encoder, Binned) or len(scores) > MOST_PREDICTIONS:
            return None
        scores = np.unique(np.add.outer(scores, _parts(encoder, slopes)))
    return np.sort(LINKS[model._link].mean(scores))


def range_of(model: "LinearModel") -> tuple[float, float]:
    """The least and the greatest probability."""
    parts = [_parts(encoder, slopes) for encoder, slopes in model._slopes()]
    ends = np.ravel(model.intercept_) + np.sum([[own.min(), own.max()] for own in parts], axis=0)
    with np.errstate(over="ignore"):
        least, most = LINKS[model._link].mean(np.nan_to_num(ends, posinf=1e3, neginf=-1e3)).tolist()
    return max(least, 0), min(most, 1)


def _parts(encoder: Encoder, slopes: Matrix) -> Matrix:
    """All that a binned column can add to the score, where a value in no bin adds nothing. For a number, the extremes."""
    if isinstance(encoder, Binned):
        return np.append(encoder.loadings @ slopes, 0)
    if math.isinf(encoder.upper - encoder.lower):
        return np.array([-math.inf, math.inf])
    parts: Matrix = encoder.transform(np.array([encoder.lower, encoder.upper, math.nan])) @ slopes
    return parts[~np.isnan(parts)]

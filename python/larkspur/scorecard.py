"""A logistic model, scaled to points."""

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments
from ._encoders import Binned
from ._labels import Matrix, table

if TYPE_CHECKING:
    from ._linear_model import LinearModel


@dataclass(frozen=True, repr=False)
class Scorecard:
    """A row scores `base`, plus the points in `table` of each of its bins. More points are safer. Nothing is rounded."""

    table: Any
    base: float
    _model: "LinearModel"
    _factor: float

    @staticmethod
    def of(model: "LinearModel", points: float, odds: float, pdo: float, good: Any) -> "Scorecard":
        _arguments.between("points", points, -1e9, 1e9)
        _arguments.positive("odds", odds)
        _arguments.positive("pdo", pdo)
        classes = model.classes_.tolist()
        _arguments.one_of("good", good, [*classes, None])
        factor = pdo / math.log(2) * (1 if good == classes[1] else -1)
        rows: list[tuple[str, str, float]] = []
        slopes = iter(np.ravel(model.coef_))
        for encoder in model._encoders:
            earned = factor * encoder.loadings @ [next(slopes) for _ in encoder.features] + 0.0
            labels = encoder.labels if isinstance(encoder, Binned) else ["for each unit", "if missing"]
            rows += [(encoder.variable.name, label, value) for label, value in zip(labels, earned)]
        rows += [(offset.variable.name, "for each unit", factor) for offset in model._offsets]
        base = points - abs(factor) * math.log(odds) + factor * np.ravel(model.intercept_)[0]
        return Scorecard(
            table(dict(zip(("column", "bin", "points"), zip(*rows))), range(len(rows))), base, model, factor
        )

    def score(self, X: Any) -> Matrix:
        """The points of one's own raw rows."""
        points: Matrix = self.base + self._factor * (
            self._model.decision_function(X) - np.ravel(self._model.intercept_)
        )
        return points

    def breakdown(self, X: Any) -> Any:
        """The points that each row earns from each column. The lowest are the reasons for a refusal of credit."""
        encoders = self._model._encoders + self._model._offsets
        slopes = np.append(self._model.coef_, np.ones(len(self._model._offsets)))
        earned = self._factor * self._model._transformed(X, encoders) * slopes
        blocks = np.split(earned, np.cumsum([len(encoder.features) for encoder in encoders])[:-1], axis=1)
        columns: dict[str, Matrix] = {}
        for encoder, block in zip(encoders, blocks):
            columns[encoder.variable.name] = columns.get(encoder.variable.name, 0) + block.sum(axis=1)
        return table(columns, X.index if hasattr(X, "iloc") else range(len(earned)))

    def __repr__(self) -> str:
        return f"{self.table!r}\nbase points {self.base:.1f}"

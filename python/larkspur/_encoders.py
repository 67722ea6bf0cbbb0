"""Fitted transforms from a raw variable to a model's features. Each has its NumPy, and its DML for `evaluate`."""

import math
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from . import _dml
from ._bins import Bin, indicators
from ._coding import MISSING
from ._expressions import Term
from ._labels import Matrix
from ._selection import Variable
from .catalog import Column


@dataclass(frozen=True)
class Numeric:
    """Fills the missing cells, and then clips. `complete` says that the rows of the fit lacked none.

    `fill` is NaN if they lacked none and nothing was learned to fill with. The model then scores no row that lacks one.
    `constant` is the one value of the fit's rows, if they had only one. The fit is given zeros, which no sum rounds.
    """

    variable: Variable
    fill: float
    lower: float = -math.inf
    upper: float = math.inf
    complete: bool = True
    indicator: bool = False
    constant: float | None = None

    @property
    def features(self) -> list[str]:
        return [self.variable.name] + [f"{self.variable.name}={MISSING}"] * self.indicator

    @property
    def loadings(self) -> Matrix:
        return np.eye(len(self.features))

    def basis_dml(self, values: str) -> str:
        dml = values
        if not math.isnan(self.fill):
            dml = f"replace(target = {dml}, pattern = NaN, replacement = {_dml.number(self.fill)})"
        for function, limit in (("max", self.lower), ("min", self.upper)):
            dml = f"{function}({dml}, {_dml.number(limit)})" if math.isfinite(limit) else dml
        return _dml.cbind([dml] + [f"is.nan({values})"] * self.indicator)

    def features_dml(self, values: str) -> str:
        return self.basis_dml(values)

    def transform(self, values: Matrix) -> Matrix:
        filled = np.clip(np.where(np.isnan(values), self.fill, values), self.lower, self.upper)
        return np.column_stack([filled] + [np.isnan(values)] * self.indicator)


@dataclass(frozen=True)
class Binned:
    """Gives each bin its weight of evidence, or without `woe` each bin but the first a 0/1 feature.

    A value that is in no bin has features of zero: it is neutral evidence, or it counts as the first bin.
    """

    variable: Variable
    bins: list[Bin]
    woe: list[float] | None = None

    @property
    def labels(self) -> list[str]:
        return [part.label(self.variable.kind, self.variable.levels) for part in self.bins]

    @property
    def features(self) -> list[str]:
        name = self.variable.name
        return [name] if self.woe and len(self.bins) > 1 else [f"{name}={label}" for label in self.labels[1:]]

    @property
    def loadings(self) -> Matrix:
        """Takes the basis, which has a column for each bin, to the features."""
        return np.array([self.woe]).T if self.woe else np.eye(len(self.bins))[:, 1:]

    def basis_dml(self, values: str) -> str:
        return indicators(values, self.bins)

    def features_dml(self, values: str) -> str:
        if not self.woe:
            return indicators(values, self.bins[1:])
        terms = [f"{indicators(values, [part])} * {_dml.number(weight)}" for part, weight in zip(self.bins, self.woe)]
        return f"({' + '.join(terms)})"

    def transform(self, values: Matrix) -> Matrix:
        features: Matrix = np.column_stack([part.holds(values) for part in self.bins]) @ self.loadings
        return features


Encoder = Numeric | Binned


def contribution(encoder: Encoder, slopes: Matrix, value: float) -> float:
    """What one raw value adds to a score."""
    return float((encoder.transform(np.array([value])) @ slopes)[0])


def describe(encoder: Encoder) -> str:
    if isinstance(encoder, Binned):
        coding = "weights of evidence of" if encoder.woe else "one-hot, against the first of"
        return f"{coding} {'; '.join(encoder.labels)}"
    clipped = math.isfinite(encoder.lower) or math.isfinite(encoder.upper)
    missing = "a missing cell is an error" if math.isnan(encoder.fill) else f"missing as {encoder.fill:.6g}"
    return missing + f", clipped to [{encoder.lower:g}, {encoder.upper:g}]" * clipped


def to_plain(encoder: Encoder) -> dict[str, Any]:
    return asdict(encoder)


def from_plain(plain: dict[str, Any]) -> Encoder:
    variable = Variable(plain["variable"]["name"], _term(plain["variable"]["term"]))
    if "bins" not in plain:
        return Numeric(**plain | {"variable": variable})
    return Binned(variable, [Bin(**part | {"codes": tuple(part["codes"])}) for part in plain["bins"]], plain["woe"])


def _term(plain: dict[str, Any]) -> Term:
    operator, operands = plain["operator"], plain["operands"]
    if operator == "column":
        fields: dict[str, Any] = {name: tuple(own) if isinstance(own, list) else own for name, own in operands[0].items()}
        return Term(operator, (Column(**fields),))
    return Term(operator, tuple(map(float if operator == "constant" else _term, operands)))

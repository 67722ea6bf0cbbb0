"""A logistic model, scaled to points."""

import json
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from . import _arguments
from ._bins import Bin
from ._coding import MISSING, edge_text
from ._encoders import Binned, Encoder, Numeric, contribution
from ._labels import Matrix, table
from ._spelling import OTHER
from ._sql import Query

if TYPE_CHECKING:
    from ._linear_model import LinearModel

ANY_OTHER = "(any other)"
INFINITE = "(infinite)"


class _Line(NamedTuple):
    """One row of the table. `lower` and `upper` are the exact edges of the numbers to which it applies."""

    bin: str
    points: float
    lower: float = math.nan
    upper: float = math.nan
    per_unit: bool = False


@dataclass(frozen=True, repr=False)
class Scorecard:
    """A row scores `base`, plus the points of one line of `table` for each column. More points are safer.

    A cell to which no line applies has no score: that is a missing one, where the model has nothing to fill it with.
    """

    table: Any
    base: float
    _model: "LinearModel"
    _factor: float
    _whole: bool = False

    @staticmethod
    def of(model: "LinearModel", points: float, odds: float, pdo: float, good: Any) -> "Scorecard":
        _arguments.between("points", points, -1e9, 1e9)
        _arguments.positive("odds", odds)
        _arguments.positive("pdo", pdo)
        classes = model.classes_.tolist()
        _arguments.one_of("good", good, [*classes, None])
        factor = pdo / math.log(2) * (1 if good == classes[1] else -1)
        base = points - abs(factor) * math.log(odds) + factor * np.ravel(model.intercept_)[0]
        return Scorecard(_table(model, factor, whole=False), base, model, factor)

    def rounded(self) -> "Scorecard":
        """The same card in whole points. Points for each unit are rounded once they are multiplied by the value."""
        whole = _table(self._model, self._factor, whole=True)
        return replace(self, table=whole, base=float(round(self.base)), _whole=True)

    def score(self, X: Any) -> Matrix:
        """The points of one's own raw rows."""
        points: Matrix = self.base + np.asarray(self.breakdown(X)).sum(axis=1)
        return points

    def breakdown(self, X: Any) -> Any:
        """The points that each row earns from each column. The lowest are the reasons for a refusal of credit."""
        encoders, slopes = zip(*self._model._slopes(self._factor))
        features = self._model._transformed(X, list(encoders))
        blocks = np.split(features, np.cumsum([len(own) for own in slopes])[:-1], axis=1)
        columns: dict[str, Matrix] = {}
        for encoder, block, own in zip(encoders, blocks, slopes):
            earned = np.round(block @ own) if self._whole else block @ own
            columns[encoder.variable.name] = columns.get(encoder.variable.name, 0) + earned
        return table(columns, X.index if hasattr(X, "iloc") else range(len(features)))

    def to_sql(
        self,
        table: str | Sequence[str],
        *,
        dialect: str = "duckdb",
        keep: str | Sequence[str] = (),
        names: Mapping[str, str] | None = None,
    ) -> str:
        """A query for each row's `score`, and for its `breakdown` as `<column> points`. See the model's `to_sql`."""
        query = Query(self._model, table, dialect, names or {})
        earned: dict[str, str] = {}
        for encoder, slopes in self._model._slopes(self._factor):
            part, name = query.part(encoder, slopes), f"{encoder.variable.name} points"
            part = query.rounded(part) if self._whole else part
            earned[name] = query.total(0, [earned[name], part]) if name in earned else part
        return query.text({"score": query.total(self.base, list(earned.values())), **earned}, keep)

    def __repr__(self) -> str:
        """Every line, and enough digits to score by."""
        if not hasattr(self.table, "iloc"):
            return f"{self.table!r}\nbase points {self.base:.10g}"
        lines = self.table[["column", "bin", "points"]].to_string(float_format="{:.10g}".format)
        return f"{lines}\nbase points {self.base:.10g}"


def _table(model: "LinearModel", factor: float, whole: bool) -> Any:
    rows = []
    for encoder, slopes in model._slopes(factor):
        lines_of = _lines_of_bins if isinstance(encoder, Binned) else _lines_of_numbers
        for line in lines_of(encoder, slopes, scores_missing=not model._needs_every_cell(encoder)):
            points = round(line.points) if whole and not line.per_unit else line.points
            rows.append((encoder.variable.name, line.bin, points + 0.0, line.lower, line.upper))
    columns = dict(zip(("column", "bin", "points", "lower", "upper"), zip(*rows)))
    frame = table(columns, range(len(rows)))
    # Without pandas a table holds only numbers, so the text must go into its labels.
    return frame if hasattr(frame, "iloc") else table(columns, [f"{column}: {part}" for column, part, *_ in rows])


def _lines_of_numbers(encoder: Numeric, slopes: Matrix, scores_missing: bool) -> Iterator[_Line]:
    kind, lower, upper = encoder.variable.kind, encoder.lower, encoder.upper
    if math.isfinite(lower):
        yield _Line(f"if below {edge_text(lower, kind)}", slopes[0] * lower, -math.inf, lower)
    unit = "day since 1970-01-01" if kind == "date" else "unit"
    yield _Line(f"for each {unit}", slopes[0], lower, upper, per_unit=True)
    if math.isfinite(upper):
        yield _Line(f"if above {edge_text(upper, kind)}", slopes[0] * upper, upper, math.inf)
    if scores_missing:
        yield _Line("if missing", missing := contribution(encoder, slopes, math.nan))
        if _infinite_is_missing(encoder):
            yield _Line("if infinite", missing)


def _lines_of_bins(encoder: Binned, slopes: Matrix, scores_missing: bool) -> Iterator[_Line]:
    kind = encoder.variable.kind
    levels = {code: _unmistakable(level) for code, level in encoder.variable.levels.items()}
    for part, points in zip(encoder.bins, encoder.loadings @ slopes):
        yield _Line(part.label(kind, levels), points, *((part.lower, part.upper) if part.is_interval else ()))
    if unseen := sorted(levels.keys() - {code for part in encoder.bins for code in part.codes}):
        yield _Line(Bin(codes=tuple(unseen)).label(kind, levels), 0)
    if scores_missing:
        if not any(part.missing for part in encoder.bins):
            yield _Line(MISSING, 0)
        if _infinite_is_missing(encoder):
            yield _Line(INFINITE, contribution(encoder, slopes, math.nan))
    if kind == "text":
        other = next((code for code, level in levels.items() if level == OTHER), 0)
        yield _Line(ANY_OTHER, contribution(encoder, slopes, other))


def _infinite_is_missing(encoder: Encoder) -> bool:
    return encoder.variable.term.operator == "Finite"


def _unmistakable(level: str) -> str:
    """Quotes a level that could be read as two levels, or as a line of the table's own."""
    is_plain = "|" not in level and not level.startswith('"') and level not in (MISSING, ANY_OTHER)
    return level if is_plain else json.dumps(level, ensure_ascii=False)

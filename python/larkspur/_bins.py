"""Bins: sets of a variable's values, which can be tested at the sites and on one's own rows alike."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from numbers import Real
from typing import Any

import numpy as np

from . import _arguments, _dml
from ._coding import MISSING, edge_text
from ._labels import Matrix
from ._library import unstacked

Bins = int | Sequence[float]
"""How many bins are wanted at most, or their edges."""


@dataclass(frozen=True)
class Bin:
    """The numbers in (lower, upper], or some levels' codes. Either way, perhaps the missing cells too.

    An interval with no lower end holds -inf itself.
    """

    lower: float = math.inf
    upper: float = -math.inf
    codes: tuple[float, ...] = ()
    missing: bool = False

    @property
    def is_interval(self) -> bool:
        return self.lower < self.upper

    @property
    def is_one_level(self) -> bool:
        return not self.is_interval and len(self.codes) + self.missing == 1

    def holds(self, values: Matrix) -> Any:
        within = ((values > self.lower) | (self.lower == -math.inf)) & (values <= self.upper)
        return within | np.isin(values, self.codes) | (np.isnan(values) & self.missing)

    def label(self, kind: str, levels: Mapping[float, str]) -> str:
        parts = [levels[code] for code in self.codes]
        if self.is_interval:
            lower, upper = (edge_text(value, kind) for value in (self.lower, self.upper))
            parts.append(f"({lower}, {upper}{']' if self.upper < math.inf else ')'}")
        return " | ".join(parts + [MISSING] * self.missing)


@dataclass(frozen=True)
class Cell:
    """A bin with what the library found of it. bins.dml describes each part."""

    bin: Bin
    count: float
    events: float = 0
    span: tuple[float, float] = (-math.inf, math.inf)


def listed_cells(lines: Matrix) -> list[Cell]:
    """Reads a table that has a line for each level of each bin."""
    cells = []
    for own in unstacked(lines).values():
        lower, upper, missing, count, events, _, _, first, last, *_ = own[0].tolist()
        part = Bin(lower, upper, tuple(code for code in own[:, -1].tolist() if code >= 0), bool(missing))
        cells.append(Cell(part, count, events, (first, last)))
    return cells


def indicators(values: str, bins: Sequence[Bin]) -> str:
    """DML with a 0/1 column for each bin."""
    if not any(part.is_interval for part in bins):
        return _dml.cbind(_any_level(values, part) for part in bins)
    within = f'outer({values}, {_dml.row(part.upper for part in bins)}, "<=")'
    lowest = [part.lower == -math.inf for part in bins]
    if not all(lowest):
        above = f'outer({values}, {_dml.row(part.lower for part in bins)}, ">")'
        within = f"(({above} | {_dml.row(lowest)}) & {within})" if any(lowest) else f"({above} & {within})"
    if not any(part.missing for part in bins):
        return within
    return f'({within} | outer(is.nan({values}), {_dml.row(part.missing for part in bins)}, "&"))'


def check_bins(bins: Bins) -> None:
    if not isinstance(bins, Sequence | np.ndarray):
        _arguments.whole_number("bins", bins, 1)
    elif not all(isinstance(edge, Real) and not math.isnan(edge) for edge in bins):
        raise ValueError(f"bins must be a whole number or a list of edges, not {bins!r}")


def edges_of(bins: Bins) -> list[float]:
    return [float(edge) for edge in bins if math.isfinite(edge)] if isinstance(bins, Sequence | np.ndarray) else []


def most_of(bins: Bins) -> int:
    """0 if edges are given."""
    return 0 if isinstance(bins, Sequence | np.ndarray) else int(bins)


def bin_arguments(bins: Bins) -> dict[str, Any]:
    check_bins(bins)
    return {"bins": most_of(bins), "edges": _dml.numbers(edges_of(bins)) or None}


def inner_edges(bins: Iterable[Bin]) -> list[float]:
    return [part.lower for part in bins if part.is_interval][1:]


def listed(edges: Iterable[float]) -> str:
    return ", ".join(repr(float(edge)).removesuffix(".0") for edge in sorted(edges))


def warn_if_moved(bins: Bins, found: Iterable[Bin]) -> None:
    wanted, possible = set(edges_of(bins)), inner_edges(found)
    if possible and (moved := wanted.difference(possible)):
        others = set(possible) - wanted or {possible[np.abs(np.subtract(possible, edge)).argmin()] for edge in moved}
        _arguments.warn(f"edges were moved to those of the column's finest bins: {listed(moved)} to {listed(others)}")


def _any_level(values: str, part: Bin) -> str:
    tests = [f"is.nan({values})"] * part.missing
    tests += [_dml.is_any(values, part.codes)] if part.codes else []
    return tests[0] if len(tests) == 1 else f"({' | '.join(tests)})"

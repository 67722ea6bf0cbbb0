"""Bins: sets of a variable's values, which can be tested at the sites and on one's own rows alike."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from numbers import Real
from typing import Any

import numpy as np

from . import _arguments, _dml
from ._coding import FIRST_DAY, LAST_DAY, date_text
from ._labels import Matrix

MISSING = "(missing)"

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

    def holds(self, values: Matrix) -> Any:
        within = ((values > self.lower) | (self.lower == -math.inf)) & (values <= self.upper)
        return within | np.isin(values, self.codes) | (np.isnan(values) & self.missing)

    def overlaps(self, other: "Bin") -> bool:
        numbers = max(self.lower, other.lower) < min(self.upper, other.upper)
        return numbers or bool(set(self.codes) & set(other.codes)) or (self.missing and other.missing)

    def label(self, kind: str, levels: Mapping[float, str]) -> str:
        parts = [levels[code] for code in self.codes]
        if self.is_interval:
            lower, upper = (edge_text(value, kind) for value in (self.lower, self.upper))
            parts.append(f"({lower}, {upper}{']' if self.upper < math.inf else ')'}")
        return " | ".join(parts + [MISSING] * self.missing)


ONLY_MISSING = Bin(missing=True)
EVERYTHING = Bin(-math.inf, math.inf, missing=True)


def union(bins: Iterable[Bin]) -> Bin:
    """Intervals must be adjacent."""
    bins = list(bins)
    return Bin(
        min(part.lower for part in bins),
        max(part.upper for part in bins),
        tuple(sorted({code for part in bins for code in part.codes})),
        any(part.missing for part in bins),
    )


def common_bins(bins: Iterable[Bin]) -> list[Bin]:
    """Joins the bins of several partitions wherever they overlap, which leaves the edges that all of them have."""
    joined: list[Bin] = []
    for part in bins:
        while touching := [other for other in joined if part.overlaps(other)]:
            joined = [other for other in joined if other not in touching]
            part = union([part, *touching])
        joined.append(part)
    return in_order(joined)


def in_order(bins: Iterable[Bin]) -> list[Bin]:
    """Intervals by their edges and levels by their codes, and then the missing cells."""
    return sorted(bins, key=lambda part: (part.lower, min(part.codes, default=math.inf)))


def indicators(values: str, bins: Sequence[Bin]) -> str:
    """DML with a 0/1 column for each bin."""
    if not any(part.is_interval for part in bins):
        return _level_indicators(values, bins)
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


def grouped(parts: Sequence[Bin], counts: Sequence[float], bins: Bins) -> list[slice]:
    """Groups the intervals into at most so many of about equal counts, or at the edges nearest to those given.

    The other bins, which come last, stay as they are.
    """
    intervals = sum(part.is_interval for part in parts)
    others = [slice(at, at + 1) for at in range(intervals, len(parts))]
    if isinstance(bins, Real) or intervals < 2:
        return equal_shares(list(counts[:intervals]), bins if isinstance(bins, Real) else 1) + others
    possible = np.array([part.lower for part in parts[1:intervals]])
    nearest = {edge: int(abs(possible - edge).argmin()) for edge in bins if math.isfinite(edge)}
    if moved := [f"{edge:.15g} to {possible[at]:.15g}" for edge, at in nearest.items() if possible[at] != edge]:
        _arguments.warn(f"edges were moved to those of the column's finest bins: {', '.join(moved)}")
    starts = sorted({0, *(1 + at for at in nearest.values())})
    return [slice(start, end) for start, end in zip(starts, [*starts[1:], intervals])] + others


def equal_shares(counts: Sequence[float], most: int) -> list[slice]:
    """Groups consecutive bins into at most so many, each as near as can be to an equal share of the rows left."""
    groups, start = [], 0
    while start < len(counts):
        wanted, left = most - len(groups), len(counts) - start
        running = np.cumsum(counts[start:])
        size = int(np.argmin(abs(running - running[-1] / wanted))) + 1
        size = left if wanted == 1 else max(1, min(size, left - wanted + 1))
        groups.append(slice(start, start + size))
        start += size
    return groups


def _level_indicators(values: str, bins: Sequence[Bin]) -> str:
    """Levels that all the bins share are named once, or a large pool that is tried with each host would overfill a script."""
    shared = set.intersection(*(set(part.codes) for part in bins))
    own = [Bin(codes=tuple(code for code in part.codes if code not in shared), missing=part.missing) for part in bins]
    if not shared or Bin() in own:
        return _dml.cbind(_any_level(values, part) for part in bins)
    return f"({_dml.cbind(_any_level(values, part) for part in own)} | {_dml.is_any(values, sorted(shared))})"


def _any_level(values: str, part: Bin) -> str:
    tests = [f"is.nan({values})"] * part.missing
    tests += [_dml.is_any(values, part.codes)] if part.codes else []
    return tests[0] if len(tests) == 1 else f"({' | '.join(tests)})"


def edge_text(value: float, kind: str) -> str:
    """Beside an endless date, an edge may lie beyond the calendar."""
    return date_text(value) if kind == "date" and FIRST_DAY <= value <= LAST_DAY else f"{value:.15g}"

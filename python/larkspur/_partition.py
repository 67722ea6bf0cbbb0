"""Divides a variable's values into the finest bins that every site will count.

The partition depends on the cohort and the variable alone, never on what it is wanted for. Every tool reports unions of
its bins, so any two counts differ by whole bins, each of which has no rows at a site or enough. Candidates are tried by
probes, which send no count, and a bin is only ever divided, never moved. journal/0254 has the reasons.
"""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from decimal import Decimal
from itertools import combinations, compress

import numpy as np

from . import errors
from ._bins import EVERYTHING, ONLY_MISSING, Bin, indicators, union
from ._labels import Matrix
from ._selection import Variable
from ._survey import Question, Survey, Task, ask, probe, require_accepted, together

MAGNITUDES = sorted([0.0, *(sign * float(f"1e{power}") for sign in (-1, 1) for power in range(-6, 16))])
MOST_PARTS = 10
MOST_LEVELS = 8
FINEST_SHARE = 1 / 128

Run = tuple[int, int]
Wanted = Callable[["Cell", float, float], bool]
"""Whether to divide a cell further, given the shares of the cohort's values that lie before its start and its end."""


@dataclass(frozen=True)
class Cell:
    """A bin with its count. `mode` is a value that enough of its rows share, and `pure` says that all of them do.

    `span` is an interval outside which the probes found none of its numbers. It may be far narrower than the bin.
    `absent` estimates how many of its rows are missing cells, where those are many but may not be counted.
    `pieces` are the lenders' own divisions of it, where it is swollen and a quantile lies in it.
    `bulk` is an interval with too few of its rows to count on either side. It is known only in one lender's cohort.
    """

    bin: Bin
    count: float
    mode: float | None = None
    pure: bool = False
    span: tuple[float, float] = (-math.inf, math.inf)
    absent: float = 0
    pieces: tuple["Cell", ...] = ()
    bulk: tuple[float, float] | None = None

    def scaled_to(self, count: float) -> "Cell":
        factor = count / self.count
        pieces = tuple(piece.scaled_to(piece.count * factor) for piece in self.pieces)
        return replace(self, count=count, absent=self.absent * factor, pieces=pieces)

    @property
    def least(self) -> float:
        return max(self.bin.lower, self.span[0]) if self.mode is None or not self.pure else self.mode

    @property
    def most(self) -> float:
        return min(self.bin.upper, self.span[1]) if self.mode is None or not self.pure else self.mode


def partition(
    survey: Survey, values: str, levels: Mapping[float, str], wanted: Wanted = lambda cell, start, end: True
) -> Task[list[Cell]]:
    """The cells in order. Missing values come last: alone if they may be counted, and otherwise in the top bin."""
    return _of_levels(survey, values, list(levels)) if levels else _Intervals(survey, values, wanted).partition()


def partition_of(survey: Survey, variable: Variable) -> Task[list[Cell]]:
    """A variable that the sites refuse altogether is an error, and not one bin."""
    cells = yield from partition(survey, survey.selection.values(variable), variable.levels)
    if len(cells) == 1:
        yield from require_accepted(survey, variable)
    return cells


def divided(survey: Survey, values: str, cell: Cell, wanted: Wanted) -> Task[list[Cell]]:
    """Divides an interval of a wider cohort's partition further."""
    return _Intervals(survey, values, wanted).within(cell)


def joined(cells: Sequence[Cell]) -> Cell:
    return Cell(union(cell.bin for cell in cells), sum(cell.count for cell in cells))


def count_in(cells: Sequence[Cell], part: Bin) -> float:
    """The bin must be a union of the cells."""
    return sum(cell.count for cell in cells if cell.bin.overlaps(part))


def finest_runs(cuts: Sequence[int], lawful: Collection[Run], worth: Callable[[Run], float] = lambda _: 1) -> list[Run]:
    """Goes from the first cut to the last by the lawful runs of most worth in all. If there is no way, by one."""
    best: dict[int, list[Run]] = {cuts[0]: []}
    for end in cuts[1:]:
        if ways := [[*runs, (start, end)] for start, runs in best.items() if (start, end) in lawful]:
            best[end] = max(ways, key=lambda way: sum(map(worth, way)))
    return best.get(cuts[-1], [(cuts[0], cuts[-1])])


def with_rare_pooled(
    common: list[Bin], rare: list[Bin], lawful: Callable[[list[Bin]], Task[Matrix]]
) -> Task[list[Bin]]:
    """Pools the rare bins. If they are still too few, they join a common bin that makes them enough.

    The nearest in the levels' order is tried first, which suits grades. No label has a say, since the bins serve all.
    Missing cells go to the first level in every cohort, or two cohorts would have fewer bins in common.
    """
    if not rare:
        return common
    pool = union(rare)
    if (yield from lawful([pool]))[0] == 1:
        return [*common, pool]
    first = 0 if pool.missing else min(pool.codes)
    nearest = sorted(common, key=lambda part: min((abs(code - first) for code in part.codes), default=math.inf))
    for start in range(0, len(nearest), MOST_PARTS):
        candidates = nearest[start : start + MOST_PARTS]
        found = yield from lawful([union([part, pool]) for part in candidates])
        if host := next((part for part, answer in zip(candidates, found) if answer == 1), None):
            return [union([part, pool]) if part == host else part for part in common]
    return [union([*common, pool])]


def _probe(values: str, bins: Sequence[Bin]) -> Question:
    return probe(indicators(values, bins), len(bins))


def _count(values: str, bins: Sequence[Bin]) -> Question:
    return Question(f"colSums({indicators(values, bins)})", len(bins))


def _require_total(counts: Matrix, rows: float) -> None:
    if not abs(counts.sum() - rows) < 0.5:
        raise errors.InternalError(f"the bins hold {counts.sum():.0f} of {rows:.0f} rows", "Please report this.")


def _of_levels(survey: Survey, values: str, codes: list[float]) -> Task[list[Cell]]:
    singles = [*(Bin(codes=(code,)) for code in codes), ONLY_MISSING]
    found = yield from ask(_probe(values, singles))
    common = [part for part, answer in zip(singles, found) if answer == 1]
    rare = [part for part, answer in zip(singles, found) if np.isnan(answer)]
    bins = yield from with_rare_pooled(common, rare, lambda candidates: ask(_probe(values, candidates)))
    counts = yield from ask(_count(values, bins))
    _require_total(counts, survey.rows)
    return [Cell(part, count) for part, count in zip(bins, counts)]


class _Intervals:
    """Divides from the top down, at round numbers. A bin's `window` is the part of it where a cut may yet be found."""

    def __init__(self, survey: Survey, values: str, wanted: Wanted) -> None:
        self._survey = survey
        self._values = survey.selection.as_numbers(values)
        self._wanted = wanted
        self._present = 0.0

    def partition(self) -> Task[list[Cell]]:
        numbers = replace(EVERYTHING, missing=False)
        below = [Bin(-math.inf, cut) for cut in MAGNITUDES]
        above = [Bin(cut, math.inf) for cut in MAGNITUDES]
        (missing, present), lows, highs = yield [
            _probe(self._values, b) for b in ([ONLY_MISSING, numbers], below, above)
        ]
        apart = missing == 1 and not np.isnan(present)
        if apart and present == 0:
            return [Cell(ONLY_MISSING, self._survey.rows)]
        absent = (yield from ask(_count(self._values, [ONLY_MISSING])))[0] if apart else 0
        self._present = self._survey.rows - absent
        span = _span((-math.inf, math.inf), MAGNITUDES, lows == 0, highs == 0)
        root = Cell(numbers if apart or missing == 0 else EVERYTHING, self._present, span=span)
        window = _window((MAGNITUDES[0], MAGNITUDES[-1]), MAGNITUDES, lows == 1, highs == 1)
        cells = yield from self._divide(root, window, 0, MOST_LEVELS)
        return cells + [Cell(ONLY_MISSING, absent)] * bool(apart)

    def within(self, cell: Cell) -> Task[list[Cell]]:
        lower, upper = cell.bin.lower, cell.bin.upper
        cuts = [cut for cut in MAGNITUDES if lower < cut < upper]
        sides = [Bin(lower, cut) for cut in cuts], [Bin(cut, upper) for cut in cuts]
        lows, highs = (yield [_probe(self._values, side) for side in sides]) if cuts else np.zeros((2, 0))
        self._present = cell.count
        span = _span((lower, upper), cuts, lows == 0, highs == 0)
        window = _window((max(lower, MAGNITUDES[0]), min(upper, MAGNITUDES[-1])), cuts, lows == 1, highs == 1)
        return (yield from self._divide(replace(cell, span=span), window, 0, MOST_LEVELS))

    def _divide(self, cell: Cell, window: tuple[float, float] | None, before: float, levels: int) -> Task[list[Cell]]:
        if len(self._survey.selection.holdings) == 1:
            cell = replace(cell, bulk=window)
        if window is None or not self._wanted(cell, before / self._present, (before + cell.count) / self._present):
            return [cell]
        room = cell.count / max(self._survey.least_bin, FINEST_SHARE * self._survey.rows)
        grid = _grid(*window, min(MOST_PARTS, 2.5 * room)) if room >= 2 and levels > 0 else []
        cuts = sorted(cut for cut in {*grid, *window} if cell.bin.lower < cut < cell.bin.upper) if grid else []
        edges = [cell.bin.lower, *cuts, cell.bin.upper]
        runs = list(combinations(range(len(edges)), 2))
        parts = {(i, j): Bin(edges[i], edges[j], missing=cell.bin.missing and j == len(cuts) + 1) for i, j in runs}

        found = yield from ask(_probe(self._values, [*parts.values(), *_around(cell.bin, window[1])]))
        lawful = {run for run, answer in zip(runs, found) if answer == 1}
        empty = {run for run, answer in zip(runs, found) if answer == 0}
        pieces = finest_runs(range(len(edges)), lawful)
        under, at, over = found[len(runs) :]
        if len(pieces) == 1 and at == 1 and under != 1 and over != 1:
            return [replace(cell, mode=window[1], pure=bool(under == 0 and over == 0))]
        if not cuts:
            return [cell]

        bins = [parts[run] for run in pieces]
        counts = (yield from ask(_count(self._values, bins))) if len(bins) > 1 else np.array([cell.count])
        _require_total(counts, cell.count)
        tasks = []
        for (i, j), count, earlier in zip(pieces, counts, np.cumsum(counts) - counts):
            inner = range(i + 1, j)
            bounds = max(window[0], edges[i]), min(window[1], edges[j])
            sides = [(i, k) in lawful for k in inner], [(k, j) in lawful for k in inner]
            narrower = _window(bounds, edges[i + 1 : j], *sides)
            bare = [(i, k) in empty for k in inner], [(k, j) in empty for k in inner]
            span = _span(cell.span, edges[i + 1 : j], *bare)
            # The way down from a far value, such as a code of 999999999999, must leave levels for the other rows.
            left = levels if narrower and _spans_magnitudes(narrower) else levels - 1
            tasks.append(self._divide(Cell(parts[i, j], count, span=span), narrower, before + earlier, left))
        return [leaf for leaves in (yield from together(tasks)) for leaf in leaves]


def _around(whole: Bin, value: float) -> list[Bin]:
    """The parts of a bin that lie under a value, at it and over it."""
    just_under = math.nextafter(value, -math.inf)
    return [Bin(whole.lower, just_under), Bin(just_under, value), replace(whole, lower=value)]


def _spans_magnitudes(window: tuple[float, float]) -> bool:
    return any(window[0] < magnitude < window[1] for magnitude in MAGNITUDES if magnitude != 0)


def _span(
    known: tuple[float, float], cuts: Sequence[float], none_below: Iterable[bool], none_above: Iterable[bool]
) -> tuple[float, float]:
    return max([known[0], *compress(cuts, none_below)]), min([known[1], *compress(cuts, none_above)])


def _window(
    bounds: tuple[float, float], cuts: Sequence[float], enough_below: Sequence[bool], enough_above: Sequence[bool]
) -> tuple[float, float] | None:
    """Narrows the bounds to where a cut could leave enough rows on both sides, or finds that there is no such place."""
    lower, upper = bounds
    for cut, below, above in zip(cuts, enough_below, enough_above):
        if not below and not above:
            return None
        lower = lower if below else max(lower, cut)
        upper = upper if above else min(upper, cut)
    return (lower, upper) if lower < upper else None


def _grid(lower: float, upper: float, most: float) -> list[float]:
    """The multiples of 1 or 5 times a power of ten that cut an interval into about so many parts.

    Each grid holds every coarser one, so that different cohorts tend to share their edges.
    """
    first, last = Decimal(repr(lower)), Decimal(repr(upper))
    power = Decimal(10) ** ((last - first) / Decimal(most)).adjusted()
    step = next(step for step in (power, 5 * power, 10 * power) if (last - first) / step <= 1.2 * most)
    return [float(multiple * step) for multiple in range(math.floor(first / step) + 1, math.ceil(last / step))]

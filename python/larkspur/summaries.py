"""Summaries of a cohort's columns. They are methods of `Client`."""

import math
from collections.abc import Sequence
from itertools import combinations_with_replacement
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments, _dml, errors
from ._bins import ONLY_MISSING, Bin, Bins, check_bins, common_bins, grouped, indicators
from ._expressions import Term
from ._labels import Matrix, labelled, table
from ._merging import merged_for
from ._partition import Cell, count_in, joined, partition, partition_of
from ._quantiles import Quantile, partition_near, quantile
from ._risk import Outcome
from ._selection import Columns, Variable
from ._snapshot import Snapshot, restarting
from ._survey import Question, Survey, Task, ask, optional, probe, together

if TYPE_CHECKING:
    from .client import Client


@restarting
def count(client: "Client", dataset: str, *, where: str | None = None) -> int:
    """How many rows pass the filter."""
    survey = Survey(Snapshot(client), dataset, where)
    survey.answer([])
    return survey.rows


@restarting
def describe(
    client: "Client",
    dataset: str,
    columns: Columns = None,
    *,
    where: str | None = None,
    percentiles: Sequence[float] = (0.25, 0.5, 0.75),
) -> Any:
    """A row for each column. A statistic that some site would refuse is NaN, and is listed under "withheld"."""
    shares = _shares("percentiles", percentiles)
    survey = Survey(Snapshot(client), dataset, where)
    variables = survey.selection.variables(columns)
    rows = survey.run(together(_description(survey, variable, shares) for variable in variables))
    numbers = ["count", "missing", "mean", "std", "min", *map(_percent, shares), "max", "resolution"]
    frame = {"kind": [variable.kind for variable in variables]}
    frame |= {name: [float(row.get(name, math.nan)) for row in rows] for name in numbers}
    frame["top"] = [row.get("top", "") for row in rows]
    frame["withheld"] = [", ".join(name for name in numbers if math.isnan(row.get(name, 0))) for row in rows]
    return table(frame, [variable.name for variable in variables])


@restarting
def quantiles(
    client: "Client",
    dataset: str,
    column: str,
    q: float | Sequence[float] = (0.25, 0.5, 0.75),
    *,
    where: str | None = None,
) -> Any:
    """For each share, an estimate, and bounds that hold the quantile of the pooled rows."""
    shares = _shares("q", q)
    survey = Survey(Snapshot(client), dataset, where)
    variable = survey.selection.variable(column)
    if variable.levels:
        raise ValueError(f"'{column}' is {variable.kind}, and has no quantiles: ask for its histogram")
    cells = survey.run(partition_near(survey, variable, shares))
    found = [quantile(cells, share) for share in shares]
    return table({name: [getattr(one, name) for one in found] for name in Quantile._fields}, shares)


@restarting
def histogram(client: "Client", dataset: str, column: str, bins: Bins = 10, *, where: str | None = None) -> Any:
    """Exact counts, in at most `bins` bins of about equal counts, or between the possible edges nearest to `bins`."""
    survey = Survey(Snapshot(client), dataset, where)
    variable = survey.selection.variable(column)
    check_bins(bins)
    cells = _grouped(survey.run(partition_of(survey, variable)), bins)
    counts = np.array([cell.count for cell in cells])
    return bin_table(
        variable, [cell.bin for cell in cells], {"count": counts.astype(int), "share": counts / survey.rows}
    )


@restarting
def means(
    client: "Client",
    dataset: str,
    columns: Columns,
    *,
    by: str | None = None,
    bins: Bins = 10,
    where: str | None = None,
) -> Any:
    """Each column's mean in each bin of `by`, or else in the whole cohort, without the missing cells.

    If a site would refuse one of a column's means they are all NaN, since the rest would give that one away.
    """
    check_bins(bins)
    survey = Survey(Snapshot(client), dataset, where)
    variables = _numeric(survey, columns)
    if by is None:
        found = survey.run(together(_mean(survey, variable) for variable in variables))
        return table({"count": [survey.rows]} | {v.name: [mean] for v, mean in zip(variables, found)}, ["all"])
    if isinstance(by, list | tuple):
        raise TypeError("`by` takes one column: for a table by two, call this with each level of the other in `where`")
    group = survey.selection.variable(by)
    keys, values = survey.selection.values(group), [survey.selection.values(variable) for variable in variables]
    cells = survey.run(partition_of(survey, group))
    merges = survey.run(together(_bins_for_mean(survey, group, cells, variable) for variable in variables))
    shared = common_bins([cell.bin for cell in cells] + [part for merge in merges for part in merge])
    cells = _grouped([Cell(part, count_in(cells, part)) for part in shared], bins)
    member = indicators(keys, [cell.bin for cell in cells])
    questions = []
    for column, infinite in zip(values, survey.answer([probe(f"abs({column}) == Inf", 1) for column in values])):
        totals = f"colSums({member} * replace(target = {column}, pattern = NaN, replacement = 0))"
        if infinite != 0:
            # Times 0, an infinity is NaN in every other bin.
            totals = f"colSums(replace(target = {member} * {column}, pattern = NaN, replacement = 0))"
        means = f"{totals} / colSums({member} & !is.nan({column}))"
        questions.append(Question(f"ifRefused({means}, NaN)", len(cells)))
    frame = {"count": [int(cell.count) for cell in cells]}
    frame |= {variable.name: answer for variable, answer in zip(variables, survey.answer(questions))}
    return bin_table(group, [cell.bin for cell in cells], frame)


@restarting
def correlation(client: "Client", dataset: str, columns: Columns = None, *, where: str | None = None) -> Any:
    """Pearson's correlations, each on the rows where both columns are finite. One that a site would refuse is NaN."""
    survey = Survey(Snapshot(client), dataset, where)
    variables = _numeric(survey, columns)
    values, missing = zip(*survey.run(together(_without_infinities(survey, variable) for variable in variables)))
    try:
        matrix = _correlations(survey, values, missing)
    except errors.NumericallyUnstable:
        # A column with one value has none, but rounding in its mean makes it seem to vary.
        constant = survey.run(together(map(_is_constant, values)))
        if not any(constant):
            raise
        matrix = _correlations(survey, values, np.where(constant, np.nan, missing).tolist())
    if np.isinf(matrix).any():
        raise errors.NumericallyUnstable("a column's values are too small to be squared", "Scale it by a power of ten.")
    names = [variable.name for variable in variables]
    return labelled(matrix, names, names)


def _correlations(survey: Survey, values: Sequence[str], missing: Sequence[float]) -> Matrix:
    whole = [number for number, found in enumerate(missing) if found == 0]
    matrix = np.full((len(values), len(values)), np.nan)
    if whole:
        rows, cells = survey.selection.define(_dml.cbind(values[number] for number in whole)), len(whole) ** 2
        [found] = survey.answer([Question(f"matrix(ifRefused(cor({rows}), NaN), rows = 1, cols = {cells})", cells)])
        matrix[np.ix_(whole, whole)] = found.reshape(len(whole), -1)
    countable = [number for number, found in enumerate(missing) if not np.isnan(found)]
    pairs = [pair for pair in combinations_with_replacement(countable, 2) if np.isnan(matrix[pair])]
    tasks = (_pairwise(values[i], values[j], complete={i, j} <= set(whole)) for i, j in pairs)
    for (i, j), found in zip(pairs, survey.run(together(tasks))):
        matrix[i, j] = matrix[j, i] = found
    return matrix


def _is_constant(values: str) -> Task[bool]:
    least, most = yield _extremes(values)
    return bool(least == most)


def bin_table(variable: Variable, bins: Sequence[Bin], columns: dict[str, Any]) -> Any:
    """A row for each bin, with its edges if it has any."""
    kind, levels = variable.kind, variable.levels
    edges = {
        side: [getattr(part, side) if part.is_interval else math.nan for part in bins]
        for side in (() if levels else ("lower", "upper"))
    }
    return table(edges | columns, [part.label(kind, levels) for part in bins])


def _without_infinities(survey: Survey, variable: Variable) -> Task[tuple[str, float]]:
    """The values with infinities as missing, and whether any are then missing: NaN if either kind is too few."""
    values = survey.selection.values(variable)
    [missing], [infinite] = yield [probe(f"is.nan({values})", 1), probe(f"abs({values}) == Inf", 1)]
    if infinite == 1:
        values = survey.selection.define(f"ifelse(abs({values}) == Inf, NaN, {values})")
    return values, float(np.maximum(missing, infinite))


def _pairwise(x: str, y: str, complete: bool) -> Task[float]:
    """Beside each column's own sums, these give those of the rows that have only one of the two, which must be enough."""
    rows = f"cbind({x}, {y})"
    if not complete:
        patterns = [f"({a}is.nan({x})) & ({b}is.nan({y}))" for a in ("", "!") for b in ("", "!")]
        *others, both = yield from ask(probe(_dml.cbind(patterns), 4))
        if both != 1 or np.isnan(others).any():
            return math.nan
        rows = f'removeEmpty(target = {rows}, margin = "rows", select = {patterns[-1]})'
    return float((yield from ask(optional(f"cor({rows})[1, 2]")))[0])


def _mean(survey: Survey, variable: Variable) -> Task[float]:
    """NaN where the missing cells may not be counted, since a mean would give their count away."""
    values = survey.selection.values(variable)
    if np.isnan((yield from ask(probe(f"is.nan({values})", 1)))[0]):
        return math.nan
    total = f"sum(replace(target = {values}, pattern = NaN, replacement = 0))"
    return float((yield from ask(optional(f"{total} / sum(!is.nan({values}))")))[0])


def _bins_for_mean(survey: Survey, group: Variable, cells: Sequence[Cell], variable: Variable) -> Task[list[Bin]]:
    """The mean of a 0/1 column is a count, and so is the divisor of a column with missing cells. Both bind the bins.

    So does their difference, the count of the zeros.
    """
    values, term = survey.selection.values(variable), variable.term
    missing, other = yield from ask(probe(f"cbind(is.nan({values}), {values} < 0 | {values} > 0 & {values} != 1)", 2))
    zero, one = (Term("Eq", (term, Term("constant", (value,)))) for value in (0.0, 1.0))
    flags = [Term("isna", (term,))] * bool(missing != 0) + [one] * bool(other == 0)
    flags += [zero] * bool(missing != 0 and other == 0)
    outcomes = [Outcome(Variable(variable.name, flag), countable=len(flags) == 1) for flag in flags]
    merges = yield from together(merged_for(survey, group, cells, outcome) for outcome in outcomes)
    return [part for merge in merges for part in merge]


def _grouped(cells: list[Cell], bins: Bins) -> list[Cell]:
    groups = grouped([cell.bin for cell in cells], [cell.count for cell in cells], bins)
    return [joined(cells[group]) for group in groups]


def _description(survey: Survey, variable: Variable, shares: list[float]) -> Task[dict[str, Any]]:
    values = survey.selection.values(variable)
    if variable.levels:
        cells = yield from partition(survey, values, variable.levels)
        row = _counts(survey, cells)
        row["top"] = max(cells, key=lambda cell: cell.count).bin.label(variable.kind, variable.levels)
        return row if variable.kind == "text" else row | (yield from _moments(values, row["count"]))
    cells = yield from partition_near(survey, variable, shares)
    row = _counts(survey, cells)
    found = [quantile(cells, share) for share in shares]
    row |= {_percent(share): one.value for share, one in zip(shares, found)}
    row["resolution"] = max((one.resolution for one in found), default=0)
    return row | (yield from _moments(values, row["count"]))


def _counts(survey: Survey, cells: Sequence[Cell]) -> dict[str, Any]:
    holders = [cell for cell in cells if cell.bin.missing]
    missing = sum(cell.count if cell.bin == ONLY_MISSING else math.nan for cell in holders)
    return {"count": survey.rows - missing, "missing": missing}


def _moments(values: str, present: float) -> Task[dict[str, float]]:
    """Where the missing cells may not be counted, a sum without a count would serve only to work theirs out."""
    if present == 0:
        return dict.fromkeys(["mean", "std", "min", "max"], math.nan)
    least, most, *total = yield _extremes(values) + [optional(f"sum({_filled(values, 0)})")] * bool(present > 0)
    mean = total[0][0] / present if total else math.nan
    squares = math.nan
    if math.isfinite(mean):
        [squares] = yield from ask(optional(f"sum(({_filled(values, mean)} - {_dml.number(mean)}) ^ 2)"))
    return {"mean": mean, "std": math.sqrt(squares / max(present - 1, 1)), "min": least[0], "max": most[0]}


def _extremes(values: str) -> list[Question]:
    return [optional(f"min({_filled(values, math.inf)})"), optional(f"max({_filled(values, -math.inf)})")]


def _filled(values: str, fill: float) -> str:
    return f"replace(target = {values}, pattern = NaN, replacement = {_dml.number(fill)})"


def _numeric(survey: Survey, columns: Columns) -> list[Variable]:
    variables = survey.selection.variables(columns)
    if columns is not None and (text := next((v for v in variables if v.kind == "text"), None)):
        level = next(iter(text.levels.values()), "")
        raise ValueError(f"'{text.name}' is text: choose a level, as in '{text.name} == \"{level}\"'")
    return [variable for variable in variables if variable.kind != "text"]


def _shares(name: str, shares: float | Sequence[float]) -> list[float]:
    shares = list(shares) if isinstance(shares, Sequence | np.ndarray) else [shares]
    for share in shares:
        _arguments.between(name, share, 0, 1)
    return [float(share) for share in shares]


def _percent(share: float) -> str:
    return f"{100 * share:g}%"

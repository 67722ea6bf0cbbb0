"""Summaries of a cohort's columns. They are methods of `Client`."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments, _dml, errors
from ._bins import Bin, Bins, bin_arguments, listed_cells, warn_if_moved
from ._labels import labelled, table
from ._library import Call, unpacked, unstacked
from ._selection import Columns, Variable
from ._snapshot import Snapshot, restarting
from .job import Result

if TYPE_CHECKING:
    from .client import Client

GAPS = ("none", "many", "few")


@restarting
def count(client: "Client", dataset: str, *, where: str | None = None) -> int:
    """How many rows pass the filter."""
    return rows_of(Call(Snapshot(client), dataset, where))


def rows_of(call: Call) -> int:
    return rows_in(counting(call))


def counting(call: Call, newest: bool = False) -> Result:
    """With `newest`, a site may answer from a version whose segments it only counts."""
    any_column = call.selection.variables(call.selection.dataset.columns[0])
    return call.run("count", {"columns": call.columns(any_column), "newest": newest or None})


def rows_in(count: Result) -> int:
    return round(float(count["rows"].item()))


@restarting
def describe(
    client: "Client",
    dataset: str,
    columns: Columns = None,
    *,
    where: str | None = None,
    percentiles: Sequence[float] = (0.25, 0.5, 0.75),
) -> Any:
    """A row for each column. A statistic that some site would refuse is NaN, and is listed under "withheld".

    "reason" says why.
    """
    shares = _shares("percentiles", percentiles)
    call = Call(Snapshot(client), dataset, where)
    variables = call.selection.variables(columns)
    jobs = call.run_by_columns("describe", variables, {"shares": _dml.numbers(shares) or None})
    rows = [row for some, result in jobs for row in _descriptions(some, result, shares)]
    numbers = ["count", "missing", "mean", "std", "min", *map(_percent, shares), "max", "resolution"]
    frame = {"kind": [variable.kind for variable in variables]}
    frame |= {name: [float(row.get(name, math.nan)) for row in rows] for name in numbers}
    frame["top"] = [row.get("top", "") for row in rows]
    frame["withheld"] = [", ".join(name for name in numbers if math.isnan(row.get(name, 0))) for row in rows]
    frame["reason"] = ["; ".join(_reasons(row, shares)) for row in rows]
    return table(frame, [variable.name for variable in variables])


@restarting
def usable(client: "Client", dataset: str, columns: Columns = None, *, where: str | None = None) -> Any:
    """A row for each column: whether it can be "summed" in the cohort and "fitted" with the default options, and if not, why.

    "gaps" is "none", "many" or "few", and "fill" is the only number that the sites take for a few. It takes one round trip.
    """
    call = Call(Snapshot(client), dataset, where)
    variables = call.selection.variables(columns)
    summable, gaps, fillable, has_fill, fills, groups = call.run("usable", {"columns": call.columns(variables)})["columns"].T
    is_text = np.array([variable.kind == "text" for variable in variables])
    problems = {
        "the lenders allow only one group of its levels": is_text & (groups < 2),
        "at some lender a few rows would decide its sums": ~is_text & (summable == 0),
        "several lenders have a few gaps, and each takes a fill of its own": ~is_text & (fillable == 0),
    }
    reasons = ["; ".join(text for text, holds in problems.items() if holds[at]) for at in range(len(variables))]
    frame = {
        "summed": ~is_text & (summable == 1),
        "fitted": [not reason for reason in reasons],
        "gaps": [GAPS[int(kind)] for kind in gaps],
        "fill": np.where((has_fill == 1) & ~is_text, fills, math.nan),
        "reason": reasons,
    }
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
    call = Call(Snapshot(client), dataset, where)
    variable = call.selection.variable(column)
    if variable.levels:
        raise ValueError(f"'{column}' is {variable.kind}, and has no quantiles: ask for its histogram")
    args = {"columns": call.columns([variable]), "shares": _dml.numbers(shares), "moments": False}
    found = unpacked(call.run("describe", args)["quantiles"]) if shares else np.empty((0, 4))
    return table(dict(zip(("value", "lower", "upper", "resolution"), found.T, strict=True)), shares)


@restarting
def histogram(client: "Client", dataset: str, column: str, bins: Bins = 10, *, where: str | None = None) -> Any:
    """Exact counts, in at most `bins` bins of about equal counts, or between the possible edges that move the fewest rows."""
    call = Call(Snapshot(client), dataset, where)
    variable = call.selection.variable(column)
    result = call.run("histogram", {"columns": call.columns([variable]), **bin_arguments(bins)})
    cells = listed_cells(unpacked(result["bins"]))
    parts, counts = [cell.bin for cell in cells], np.array([int(cell.count) for cell in cells])
    warn_if_moved(bins, parts)
    return bin_table(variable, parts, {"count": counts, "share": counts / counts.sum()})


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

    Each column has the bins that it would have alone, and NaN in the others' lines. If a site would refuse one of a
    column's means they are all NaN, since the rest would give that one away.
    """
    grouping = bin_arguments(bins)
    call = Call(Snapshot(client), dataset, where)
    variables = _numeric(call, columns)
    if by is None:
        result = call.run("means", {"columns": call.columns(variables)})
        _warn_of_withheld(variables, unpacked(result["means"]).T)
        whole = _named(variables, unpacked(result["means"]).T, ["count"])
        return table({"count": [round(result["rows"].item())]} | whole, ["all"])
    if isinstance(by, list | tuple):
        raise TypeError("`by` takes one column: for a table by two, call this with each level of the other in `where`")
    group = call.selection.variable(by)
    result = call.run("means", {"columns": call.columns(variables), "by": call.column("grouping", group), **grouping})
    cells = [listed_cells(lines) for lines in unstacked(unpacked(result["bins"])).values()]
    found = [
        {cell.bin: mean for cell, mean in zip(own, lines[:, 0], strict=True)}
        for own, lines in zip(cells, unstacked(unpacked(result["means"])).values(), strict=True)
    ]
    shown = {one.name: list(own) for one, own in zip(variables, found) if not np.isnan(list(own.values())).all()}
    counts = {cell.bin: int(cell.count) for own in cells for cell in own}
    parts = _lines_of_means(group, shown or {variables[0].name: list(found[0])}, bins)
    columns = [[own.get(part, math.nan) for part in parts] for own in found]
    _warn_of_withheld(variables, columns)
    taken = ["count"] if group.levels else ["count", "lower", "upper"]
    return bin_table(group, parts, {"count": [counts[part] for part in parts]} | _named(variables, columns, taken))


@restarting
def correlation(client: "Client", dataset: str, columns: Columns = None, *, where: str | None = None) -> Any:
    """Pearson's correlations, each on the rows where both columns are finite. One that a site would refuse is NaN."""
    call = Call(Snapshot(client), dataset, where)
    variables = _numeric(call, columns)
    args = {"columns": call.columns(variables)}
    try:
        result = call.run("correlation", args)
    except errors.NumericallyUnstable:
        # A column with one value has none, but rounding in its mean makes it seem to vary.
        result = call.run("correlation", {**args, "skip_constants": True})
    matrix = unpacked(result["correlations"])
    if np.isinf(matrix).any():
        raise errors.NumericallyUnstable("a column's values are too small to be squared", "Scale it by a power of ten.")
    names = [variable.name for variable in variables]
    return labelled(matrix, names, names)


def bin_table(variable: Variable, bins: Sequence[Bin], columns: dict[str, Any]) -> Any:
    """A row for each bin, with its edges if it has any."""
    kind, levels = variable.kind, variable.levels
    edges = {
        side: [getattr(part, side) if part.is_interval else math.nan for part in bins]
        for side in (() if levels else ("lower", "upper"))
    }
    return table(edges | columns, [part.label(kind, levels) for part in bins])


def _lines_of_means(group: Variable, bins: dict[str, list[Bin]], wanted: Bins) -> list[Bin]:
    """The bins of all the columns, in order. It warns of whatever sets them apart from those that were wanted."""
    kinds = set(map(tuple, bins.values()))
    for own in kinds:
        warn_if_moved(wanted, own)
    whole = [f"'{name}'" for name, own in bins.items() if len(own) == 1 and not own[0].is_one_level]
    if whole and not np.array_equal(wanted, 1):
        _arguments.warn(
            f"no two bins of '{group.name}' have enough rows, gaps and events at every lender, "
            f"so the means of {', '.join(whole)} are the whole cohort's"
        )
    if len(kinds) > 1:
        _arguments.warn(
            f"the columns have different bins of '{group.name}', so the lines overlap, and each column has NaN in the "
            "others' lines. Take one with table[column].dropna()."
        )
    return sorted(set().union(*kinds), key=lambda part: (part.lower, part.upper, part.codes or (math.inf,), part.missing))


def _named(variables: Sequence[Variable], means: Iterable[Any], taken: Sequence[str]) -> dict[str, Any]:
    """`taken` are the names of the table's own columns."""
    names = [f"mean of {one.name}" if one.name in taken else one.name for one in variables]
    return dict(zip(names, means, strict=True))


def _descriptions(variables: Sequence[Variable], result: Result, shares: list[float]) -> Iterator[dict[str, Any]]:
    """Each has only the statistics that its kind of column has."""
    moments, tops = unpacked(result["moments"]).tolist(), unstacked(unpacked(result["top"]))
    quantiles = np.split(unpacked(result["quantiles"]) if shares else np.empty((0, 4)), len(variables))
    for at, variable in enumerate(variables):
        present, missing, mean, squares, least, most = moments[at]
        row = {"count": present, "missing": missing}
        if variable.kind != "text":
            row |= {"mean": mean, "std": math.sqrt(squares / max(present - 1, 1)), "min": least, "max": most}
        if variable.levels:
            row["top"] = listed_cells(tops[at + 1])[0].bin.label(variable.kind, variable.levels)
        else:
            row |= dict(zip(map(_percent, shares), quantiles[at][:, 0], strict=True))
            row["resolution"] = max(quantiles[at][:, 3], default=0)
        yield row


def _reasons(row: Mapping[str, Any], shares: list[float]) -> Iterator[str]:
    """Why some of a column's statistics are NaN."""

    def lacks(*names: str) -> bool:
        return any(math.isnan(row.get(name, 0)) for name in names)

    if row["count"] == 0:
        yield "every cell is missing"
        return
    if lacks("count"):
        yield "some lender has only a few missing cells, or a few others"
    elif lacks("mean", "std"):
        yield "at some lender a few rows would decide the sum, or a value is infinite"
    if lacks("min", "max") and not lacks("count"):
        yield "at some lender only a few rows have the extreme value"
    if lacks(*map(_percent, shares)):
        yield "a quantile lies in a bin that is too wide to place it"


def _warn_of_withheld(variables: Sequence[Variable], means: Iterable[Any]) -> None:
    if names := [f"'{one.name}'" for one, own in zip(variables, means, strict=True) if np.isnan(own).all()]:
        _arguments.warn(
            f"the means of {', '.join(names)} are withheld: some lender has only a few gaps, or a few ones or zeros of a "
            "flag, or a few rows that would decide the sum. Widen `where`, or leave that lender out."
        )


def _numeric(call: Call, columns: Columns) -> list[Variable]:
    variables = call.selection.variables(columns)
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

"""The population stability index. `psi` is a method of `Client`."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import date
from enum import Enum
from functools import partial
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _dml, errors
from ._bins import Bin, Bins, Cell, bin_arguments, edges_of, inner_edges, listed, listed_cells, warn_if_moved
from ._expressions import Term
from ._labels import Matrix
from ._library import Call, packed, unpacked
from ._segments import newest_period
from ._selection import Selection, Variable
from ._snapshot import Snapshot, restarting
from .job import Result
from .summaries import bin_table, counting

if TYPE_CHECKING:
    from .client import Client

PREDICTION = Variable("prediction", Term("constant", (0.0,)))
"""Stands for a model's score, where bins are labelled."""

WIDEN = "widen the cohorts, or leave out the smallest lender"
NARROW = 0.2
"""A wanted edge moves to an end of the certified bin that it cuts, if that holds at most this share of each cohort."""


class Period(Enum):
    NEWEST = "newest"


NEWEST = Period.NEWEST
"""As `actual`: the rows of the last period that the sites declare, and that has any. The result's `actual` says which that is."""


@dataclass(frozen=True, repr=False)
class Stability:
    """`table` has a row for each bin. It and `psi` are exact for those bins, and finer bins could only raise `psi`.

    It is infinite if only one cohort has rows in some bin. `resolution` is the largest bin's share of the expected rows.
    """

    table: Any
    psi: float
    resolution: float
    actual: str | None = None
    """The second cohort's filter."""
    as_of_each: Mapping[str, Mapping[str, date | None]] = field(default_factory=dict)
    """Under "expected" and "actual", the date of each site's rows. They can differ only for `NEWEST`."""

    def __repr__(self) -> str:
        return f"{self.table!r}\npopulation stability index {self.psi:.4f}"


@restarting
def psi(
    client: "Client",
    dataset: str,
    column: str,
    *,
    expected: str | None = None,
    actual: str | Period | None = None,
    actual_dataset: str | None = None,
    bins: Bins = 10,
) -> Stability:
    """Compares a column between two cohorts, each given as a filter. The second may be of another dataset."""
    snapshot = Snapshot(client)
    is_newest, actual = isinstance(actual, Period), filter_of(actual, snapshot, actual_dataset or dataset)
    call, actual_rows, args = cohorts(snapshot, dataset, expected, actual, actual_dataset, bins)
    variable = call.selection.variable(column)
    if actual_rows is not None:
        args["actual_columns"] = actual_rows.counterpart(variable.term, call.selection)
    run = partial(call.run, "psi")
    args["columns"] = call.columns([variable])
    if is_newest and actual_rows is None:
        return replace(of_newest(run, args, variable, bins, are_apart(snapshot, dataset, expected, actual)), actual=actual)
    return replace(compare(run(args), variable, bins), actual=actual)


def are_apart(snapshot: Snapshot, dataset: str, expected: str | None, actual: str | None) -> bool:
    """Whether some site has newer rows of the second cohort than any version that also tells the first apart."""
    if not (snapshot.has_earlier_versions and expected and actual):
        return False
    alone = counting(Call(snapshot.aside, dataset, actual), newest=True)
    try:
        return counting(Call(snapshot.aside, dataset, f"({expected}) or ({actual})"), newest=True).versions != alone.versions
    except errors.PolicyDenied:
        # After an erasure, no version may tell both apart.
        return True


def of_newest(run: Callable[[Mapping[str, Any]], Result], args: Mapping[str, Any], variable: Variable, bins: Bins, apart: bool) -> Stability:
    """A job reads one version at each site. So cohorts that are `apart` take one each, and the second is given the first's bins."""
    if not apart:
        return compare(run({**args, "newest": True}), variable, bins)
    shared = {name: value for name, value in args.items() if name != "expected"} | {"apart": True}
    first = run(shared | {"actual": args["expected"]})
    second = run(shared | {"newest": True, "expected_cells": _dml.numbers(packed(unpacked(first["cells"])).ravel())})
    return replace(compare(second, variable, bins), as_of_each={"expected": first.as_of, "actual": second.as_of})


def filter_of(cohort: str | Period | None, snapshot: Snapshot, dataset: str) -> str | None:
    return newest_period(snapshot, dataset) if isinstance(cohort, Period) else cohort


def cohorts(
    snapshot: Snapshot, dataset: str, expected: str | None, actual: str | None, actual_dataset: str | None, bins: Bins
) -> tuple[Call, Selection | None, dict[str, Any]]:
    """The call, the second cohort if it is of another dataset, and the arguments of psi.dml that give both."""
    is_same = actual_dataset in (None, dataset)
    if expected == actual and is_same:
        raise ValueError("give two cohorts to compare, as in expected='year < 2020', actual='year >= 2020'")
    call, before = Call(snapshot, dataset), snapshot.select(dataset, expected)
    after = snapshot.select(actual_dataset or dataset, actual)
    args = {"expected": before.cohort(), "actual": after.cohort(qualified=not is_same), **bin_arguments(bins)}
    call.selection.datasets_read |= {after.dataset.name, *before.datasets_read, *after.datasets_read}
    return call, None if is_same else after, args


def compare(result: Result, variable: Variable, bins: Bins) -> Stability:
    """Reads what psi.dml wrote."""
    cells = listed_cells(unpacked(result["bins"]))
    counts = np.array([(cell.count, cell.events) for cell in cells]).T
    expected, actual = shares = counts / counts.sum(axis=1, keepdims=True)
    with np.errstate(divide="ignore"):
        terms = (actual - expected) * np.log(actual / expected)
    index, wide = float(terms.sum()), result["too wide"].ravel()
    edges = edges_of(bins)
    parts = _at_edges(cells, sorted(edges))
    cut = dict(zip(edges, result["cut"].ravel(), strict=True)) if edges else {}
    if refused := [edge for edge, share in cut.items() if share > NARROW]:
        raise errors.TooFewRows(f"the sites cannot count both cohorts of '{variable.name}' at {listed(refused)}", _remedy(parts))
    if any(cut.values()):
        warn_if_moved(bins, parts)
    # No finer bins could raise an infinite index.
    if wide.any() and index < math.inf:
        raise _too_wide(variable, parts, shares.max(axis=0) * wide, index)
    frame = {
        "expected_count": counts[0].astype(int),
        "actual_count": counts[1].astype(int),
        "expected": expected,
        "actual": actual,
        "psi": terms,
    }
    return Stability(bin_table(variable, parts, frame), index, float(expected.max()), None, dict.fromkeys(["expected", "actual"], result.as_of))


def _at_edges(cells: Sequence[Cell], edges: Sequence[float]) -> list[Bin]:
    """Each edge becomes a wanted one, if that parts the same rows."""
    parts = [cell.bin for cell in cells]
    for at in range(1, sum(part.is_interval for part in parts)):
        edge = next((edge for edge in edges if cells[at - 1].span[1] <= edge <= cells[at].span[0]), parts[at].lower)
        parts[at - 1 : at + 1] = replace(parts[at - 1], upper=edge), replace(parts[at], lower=edge)
    return parts


def _too_wide(variable: Variable, parts: Sequence[Bin], shares: Matrix, index: float) -> errors.TooFewRows:
    label, share = parts[shares.argmax()].label(variable.kind, variable.levels), shares.max()
    fewer = f"To accept these levels, give bins={int(2 / share)}. Otherwise {WIDEN}."
    return errors.TooFewRows(
        f"the bin '{label}' of '{variable.name}' holds {share:.0%} of a cohort, and some lender has too few rows "
        f"to divide it. The index is {index:.2g} or more",
        fewer if variable.levels and len(parts) > 1 else _remedy(parts),
    )


def _remedy(parts: Sequence[Bin]) -> str:
    edges = inner_edges(parts)
    return f"These edges pass: bins=[{listed(edges)}]. Otherwise {WIDEN}." if edges else f"{WIDEN.capitalize()}."

"""The population stability index. `psi` is a method of `Client`."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments, errors
from ._bins import ONLY_MISSING, Bin, Bins, bin_arguments, listed_cells, warn_if_moved
from ._comparison import Cohort, hidden_shift, shift_within_cells, terms
from ._faults import IF_DERIVED
from ._labels import Matrix
from ._library import Call, unpacked, unstacked
from ._selection import Selection, Variable
from ._snapshot import Snapshot, restarting
from .job import Result
from .summaries import bin_table

if TYPE_CHECKING:
    from .client import Client

NO_SHIFT = 0.1
"""An index under this is usually read as no shift."""

REMEDY = f"Widen the cohorts, or number a few classes of your own in an expression, as in '(x > 100) + (x > 1000)'. {IF_DERIVED}"


@dataclass(frozen=True, repr=False)
class Stability:
    """`table` has a row for each bin. It and `psi` are exact for those bins, and finer bins could only raise `psi`.

    It is infinite if only one cohort has rows in some bin. `resolution` is the largest bin's share of the expected rows.
    """

    table: Any
    psi: float
    resolution: float

    def __repr__(self) -> str:
        return f"{self.table!r}\npopulation stability index {self.psi:.4f}"


@restarting
def psi(
    client: "Client",
    dataset: str,
    column: str,
    *,
    expected: str | None = None,
    actual: str | None = None,
    actual_dataset: str | None = None,
    bins: Bins = 10,
) -> Stability:
    """Compares a column between two cohorts, each given as a filter. The second may be of another dataset."""
    call, actual_rows, args = cohorts(Snapshot(client), dataset, expected, actual, actual_dataset, bins)
    variable = call.selection.variable(column)
    if actual_rows is not None:
        args["actual_columns"] = actual_rows.counterpart(variable.term, call.selection)
    return compare(call.run("psi", {"columns": call.columns([variable]), **args}), variable, bins)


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
    if not np.array_equal(bins, 1):
        tables = (map(listed_cells, unstacked(unpacked(result[name])).values()) for name in ("partitions", "makeup"))
        _require_resolution(list(map(Cohort, *tables)), *_counted(result["shared"]))
    merged, counts = _counted(result["bins"])
    warn_if_moved(bins, merged)
    before, after = counts
    expected, actual = counts / counts.sum(axis=1, keepdims=True)
    parts = terms(counts, counts.sum(axis=1))
    frame = {
        "expected_count": before.astype(int),
        "actual_count": after.astype(int),
        "expected": expected,
        "actual": actual,
        "psi": parts,
    }
    return Stability(bin_table(variable, merged, frame), float(parts.sum()), float(expected.max()))


def _counted(output: Matrix) -> tuple[list[Bin], Matrix]:
    """The bins, and a row of counts for each cohort."""
    cells = listed_cells(unpacked(output))
    return [cell.bin for cell in cells], np.array([(cell.count, cell.events) for cell in cells]).T


def _require_resolution(compared: list[Cohort], shared: list[Bin], counts: Matrix) -> None:
    """A small index must mean that the cohorts are alike, and not that their bins had to be merged."""
    rows = counts.sum(axis=1)
    index = terms(counts, rows).sum()
    if np.isinf(index):
        return
    least = index + max(hidden_shift(compared, shared, counts), shift_within_cells(compared, shared, counts))
    if least > max(2 * index, NO_SHIFT):
        problem = "where the cohorts overlap, some lender has too few rows to count"
        raise errors.TooFewRows(f"the index is {least:.2g} or more, but {problem}", REMEDY)
    mixed = np.array([not _is_one_value(compared, part) for part in shared])
    if index < NO_SHIFT and mixed.any() and sum(part != ONLY_MISSING for part in shared) == 1:
        raise errors.TooFewRows("no two bins have 50 rows of both cohorts at every lender", REMEDY)
    shares = (counts / rows[:, None]).min(axis=0)
    if index < NO_SHIFT and any(share > 1 / 4 and _is_lopsided(compared, part) for part, share in zip(shared, shares)):
        raise errors.TooFewRows("a large bin is nearly one value in one cohort, and cannot be divided in the other", REMEDY)
    largest = shares[mixed].max(initial=0)
    if largest > 2 / 3:
        _arguments.warn(f"one bin holds {largest:.0%} of both cohorts or more, and the index shows no shift within it")


def _is_lopsided(compared: list[Cohort], part: Bin) -> bool:
    """The few other rows of the one cohort then hide however many the other has beside that value."""
    cells = [cell for cohort in compared for cell in cohort.cells if cell.bin.overlaps(part)]
    return len(cells) == 2 and sum(cell.mode is None for cell in cells) == 1


def _is_one_value(compared: list[Cohort], part: Bin) -> bool:
    if not part.is_interval:
        return len(part.codes) + part.missing == 1
    cells = [cell for cohort in compared for cell in cohort.cells if cell.bin.overlaps(part)]
    return all(cell.pure and cell.mode == cells[0].mode for cell in cells)

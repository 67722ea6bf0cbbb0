"""The population stability index. `psi` is a method of `Client`."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments, errors
from ._bins import ONLY_MISSING, Bin, Bins, check_bins, grouped, union
from ._comparison import Cohort, hidden_shift, shared_bins, shift_within_cells, terms
from ._labels import Matrix
from ._partition import partition_of
from ._selection import Variable
from ._snapshot import Snapshot, restarting
from ._survey import Survey
from .summaries import bin_table

if TYPE_CHECKING:
    from .client import Client

NO_SHIFT = 0.1
"""An index under this is usually read as no shift."""

REMEDY = "Widen the cohorts, or number a few classes of your own in an expression, as in '(x > 100) + (x > 1000)'."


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
    surveys = cohorts(Snapshot(client), dataset, expected, actual, actual_dataset)
    return compare(surveys, surveys[0].selection.variable(column), bins)


def cohorts(
    snapshot: Snapshot, dataset: str, expected: str | None, actual: str | None, actual_dataset: str | None
) -> list[Survey]:
    if expected == actual and actual_dataset in (None, dataset):
        raise ValueError("give two cohorts to compare, as in expected='year < 2020', actual='year >= 2020'")
    return [Survey(snapshot, dataset, expected), Survey(snapshot, actual_dataset or dataset, actual)]


def compare(surveys: list[Survey], variable: Variable, bins: Bins) -> Stability:
    """Beside the counts of the two cohorts' histograms, it asks only what their large bins are made of."""
    check_bins(bins)
    with surveys[0].snapshot.side_by_side(len(surveys)) as both:
        sides = list(both.map(lambda s: s.run(partition_of(s, variable)), surveys))
    compared = [Cohort(survey, survey.selection.values(variable), cells) for survey, cells in zip(surveys, sides)]
    shared, counts = shared_bins(compared)
    if not np.array_equal(bins, 1):
        _require_resolution(compared, variable, shared, counts)
    groups = grouped(shared, counts[0].tolist(), bins)
    before, after = counts = np.column_stack([counts[:, group].sum(axis=1) for group in groups])
    expected, actual = counts / counts.sum(axis=1, keepdims=True)
    parts = terms(counts, counts.sum(axis=1))
    frame = {
        "expected_count": before.astype(int),
        "actual_count": after.astype(int),
        "expected": expected,
        "actual": actual,
        "psi": parts,
    }
    merged = [union(shared[group]) for group in groups]
    return Stability(bin_table(variable, merged, frame), float(parts.sum()), float(expected.max()))


def _require_resolution(compared: list[Cohort], variable: Variable, shared: list[Bin], counts: Matrix) -> None:
    """A small index must mean that the cohorts are alike, and not that their bins had to be merged."""
    rows = counts.sum(axis=1)
    index = terms(counts, rows).sum()
    if np.isinf(index):
        return
    least = index + max(hidden_shift(compared, shared, counts), shift_within_cells(compared, variable, shared, counts))
    if least > max(2 * index, NO_SHIFT):
        problem = "where the cohorts overlap, some lender has too few rows to count"
        raise errors.TooFewRows(f"the index is {least:.2g} or more, but {problem}", REMEDY)
    mixed = np.array([not _is_one_value(compared, part) for part in shared])
    if index < NO_SHIFT and mixed.any() and sum(part != ONLY_MISSING for part in shared) == 1:
        raise errors.TooFewRows("no two bins have 50 rows of both cohorts at every lender", REMEDY)
    largest = (counts / rows[:, None]).min(axis=0)[mixed].max(initial=0)
    if largest > 2 / 3:
        _arguments.warn(f"one bin holds {largest:.0%} of both cohorts or more, and the index shows no shift within it")


def _is_one_value(compared: list[Cohort], part: Bin) -> bool:
    if not part.is_interval:
        return len(part.codes) + part.missing == 1
    cells = [cell for cohort in compared for cell in cohort.cells if cell.bin.overlaps(part)]
    return all(cell.pure and cell.mode == cells[0].mode for cell in cells)

"""The population stability index. `psi` is a method of `Client`."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from ._bins import Bins, check_bins, common_bins, grouped, union
from ._partition import count_in, partition
from ._selection import Selection, Variable
from ._snapshot import Snapshot, restarting
from ._survey import Survey
from .summaries import bin_table

if TYPE_CHECKING:
    from .client import Client


@dataclass(frozen=True, repr=False)
class Stability:
    """`table` has a row for each bin. It and `psi` are exact for those bins, and finer bins could only raise `psi`.

    `resolution` is the largest bin's share of the expected rows.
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
    variable = surveys[0].selection.variable(column)
    return compare(surveys, variable, lambda selection: selection.values(variable), bins)


def cohorts(
    snapshot: Snapshot, dataset: str, expected: str | None, actual: str | None, actual_dataset: str | None
) -> list[Survey]:
    if expected == actual and actual_dataset in (None, dataset):
        raise ValueError("give two cohorts to compare, as in expected='year < 2020', actual='year >= 2020'")
    return [Survey(snapshot, dataset, expected), Survey(snapshot, actual_dataset or dataset, actual)]


def compare(
    surveys: list[Survey], variable: Variable | None, values: Callable[[Selection], str], bins: Bins
) -> Stability:
    """Keeps only the edges that both cohorts' own partitions have, so it releases no count that a histogram would not."""
    check_bins(bins)
    levels = variable.levels if variable else {}
    with surveys[0].snapshot.side_by_side(len(surveys)) as both:
        sides = list(both.map(lambda s: s.run(partition(s, values(s.selection), levels)), surveys))
    shared = common_bins([cell.bin for side in sides for cell in side])
    counts = np.array([[count_in(side, part) for part in shared] for side in sides])
    groups = grouped(shared, counts[0].tolist(), bins)
    before, after = counts = np.column_stack([counts[:, group].sum(axis=1) for group in groups])
    expected, actual = counts / counts.sum(axis=1, keepdims=True)
    with np.errstate(divide="ignore"):
        terms = (actual - expected) * np.log(actual / expected)
    frame = {
        "expected_count": before.astype(int),
        "actual_count": after.astype(int),
        "expected": expected,
        "actual": actual,
        "psi": terms,
    }
    merged = [union(shared[group]) for group in groups]
    return Stability(bin_table(variable, merged, frame), float(terms.sum()), float(expected.max()))

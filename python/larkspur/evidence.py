"""Weights of evidence and information values. The functions are methods of `Client`."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments
from ._bins import Bins, check_bins
from ._classing import Classed, binary_label, classed_variable
from ._labels import Matrix, table
from ._selection import Columns, Variable
from ._snapshot import Snapshot, restarting
from ._survey import Survey, together
from .summaries import bin_table

if TYPE_CHECKING:
    from .client import Client


@dataclass(frozen=True, repr=False)
class WeightOfEvidence:
    """`table` has a row for each bin. It and `iv` are exact for those bins.

    `resolution` is the largest bin's share of the rows, and `event` the label's value that is counted as one.
    """

    table: Any
    iv: float
    resolution: float
    event: Any

    def __repr__(self) -> str:
        return f"{self.table!r}\ninformation value {self.iv:.4f}; the event is {self.event!r}"


@restarting
def woe(
    client: "Client",
    dataset: str,
    column: str,
    label: str,
    *,
    bins: Bins = 10,
    # Gains weights of evidence that only rise or only fall. Off because it merges bins, and hides a true bend. Turn
    # it on where a scorecard must be monotonic. The gain was not measured. journal/0254 describes the bins.
    monotonic: bool = False,
    where: str | None = None,
) -> WeightOfEvidence:
    """A bin's weight is the logarithm of its share of the non-events over its share of the events."""
    survey = Survey(Snapshot(client), dataset, where)
    return _evidence(survey, [survey.selection.variable(column)], label, bins, monotonic)[0]


@restarting
def information_values(
    client: "Client",
    dataset: str,
    label: str,
    columns: Columns = None,
    *,
    bins: Bins = 10,
    # Gains weights of evidence that only rise or only fall. Off because it merges bins, and hides a true bend. Turn
    # it on where a scorecard must be monotonic. The gain was not measured. journal/0254 describes the bins.
    monotonic: bool = False,
    where: str | None = None,
) -> Any:
    """Each column's information value, as `woe` gives it, the largest first."""
    survey = Survey(Snapshot(client), dataset, where)
    variables = survey.selection.variables(columns, but=[label])
    found = zip(variables, _evidence(survey, variables, label, bins, monotonic))
    ranked = {variable.name: one for variable, one in sorted(found, key=lambda pair: -pair[1].iv)}
    frame = {
        "iv": [one.iv for one in ranked.values()],
        "bins": [len(one.table) for one in ranked.values()],
        "resolution": [one.resolution for one in ranked.values()],
    }
    return table(frame, list(ranked))


def coarse_classes(fine: Classed, bins: Bins, monotonic: bool) -> Classed:
    if monotonic:
        fine = max((_monotonic(fine, direction) for direction in (1, -1)), key=lambda way: information(way).sum())
    return fine.coarsened(bins)


def weights(classes: Classed) -> Matrix:
    return np.log(classes.non_events / classes.non_events.sum() / (classes.events / classes.events.sum()))


def information(classes: Classed) -> Matrix:
    difference: Matrix = classes.non_events / classes.non_events.sum() - classes.events / classes.events.sum()
    return difference * weights(classes)


def _evidence(
    survey: Survey, variables: list[Variable], label: str, bins: Bins, monotonic: bool
) -> list[WeightOfEvidence]:
    check_bins(bins)
    _arguments.true_or_false("monotonic", monotonic)
    outcome = survey.run(binary_label(survey, label))
    tasks = (classed_variable(survey, variable, outcome) for variable in variables)
    found = []
    for variable, fine in zip(variables, survey.run(together(tasks))):
        classes = coarse_classes(fine, bins, monotonic)
        frame = {
            "count": classes.counts.astype(int),
            "non_events": classes.non_events.astype(int),
            "events": classes.events.astype(int),
            "event_rate": classes.events / classes.counts,
            "woe": weights(classes),
            "iv": information(classes),
        }
        iv, resolution = float(frame["iv"].sum()), float(classes.counts.max() / survey.rows)
        found.append(WeightOfEvidence(bin_table(variable, classes.bins, frame), iv, resolution, outcome.classes[1]))
    asked_for_more = not np.array_equal(bins, 1)
    if whole := [
        f"'{variable.name}'" for variable, one in zip(variables, found) if len(one.table) == 1 and asked_for_more
    ]:
        _arguments.warn(
            f"no two bins of {', '.join(whole)} have 50 rows of each class at every lender, "
            "so an information value of 0 says nothing of them"
        )
    return found


def _monotonic(classes: Classed, direction: int) -> Classed:
    """Pools adjacent intervals wherever the event rate goes against the direction."""

    def rate(group: slice) -> float:
        return float(direction * classes.events[group].sum() / classes.counts[group].sum())

    groups: list[slice] = []
    for at, part in enumerate(classes.bins):
        groups.append(slice(at, at + 1))
        while part.is_interval and len(groups) > 1 and rate(groups[-2]) >= rate(groups[-1]):
            groups[-2:] = [slice(groups[-2].start, at + 1)]
    return classes.merged(groups)

"""Weights of evidence and information values. The functions are methods of `Client`."""

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _arguments, _faults
from ._bins import Bins, bin_arguments, listed_cells, warn_if_moved
from ._labels import table
from ._library import Call, unpacked, unstacked
from ._selection import Columns, Variable
from ._snapshot import Snapshot, restarting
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
    call = Call(Snapshot(client), dataset, where)
    variable = call.selection.variable(column)
    (found,) = _evidence(call, [variable], label, bins, monotonic)
    if math.isnan(found.iv):
        raise _faults.lost_edges(variable)
    return found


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
    """Each column's information value, as `woe` gives it, the largest first. One that the sites refuse is NaN, and comes last."""
    call = Call(Snapshot(client), dataset, where)
    variables = call.selection.variables(columns, but=[label])
    found = list(zip(variables, _evidence(call, variables, label, bins, monotonic)))
    for variable, one in found:
        if math.isnan(one.iv):
            _faults.warn(variable, "has lost its edges", "")
    found.sort(key=lambda pair: math.inf if math.isnan(pair[1].iv) else -pair[1].iv)
    ranked = {variable.name: one for variable, one in found}
    frame = {
        "iv": [one.iv for one in ranked.values()],
        "bins": [len(one.table) for one in ranked.values()],
        "resolution": [one.resolution for one in ranked.values()],
    }
    return table(frame, list(ranked))


def _evidence(call: Call, variables: list[Variable], label: str, bins: Bins, monotonic: bool) -> list[WeightOfEvidence]:
    _arguments.true_or_false("monotonic", monotonic)
    args = {**bin_arguments(bins), "monotonic": bool(monotonic), **call.label(label)}
    event, found = call.selection.variable(label).classes[1], []
    for some, result in call.run_by_columns("woe", variables, args):
        tables = (unstacked(unpacked(result[name])).values() for name in ("bins", "evidence"))
        for variable, lines, evidence in zip(some, *tables, strict=True):
            cells = listed_cells(lines)
            counts, events = np.array([(cell.count, cell.events) for cell in cells]).T
            frame = {
                "count": counts.astype(int),
                "non_events": (counts - events).astype(int),
                "events": events.astype(int),
                "event_rate": events / counts,
                "woe": evidence[:, 0],
                "iv": evidence[:, 1],
            }
            parts = [cell.bin for cell in cells]
            warn_if_moved(bins, parts)
            iv, resolution = float(frame["iv"].sum()), float(counts.max() / counts.sum())
            found.append(WeightOfEvidence(bin_table(variable, parts, frame), iv, resolution, event))
    asked_for_more = not np.array_equal(bins, 1)
    if whole := [
        f"'{variable.name}'"
        for variable, one in zip(variables, found)
        if len(one.table) == 1 and asked_for_more and not math.isnan(one.iv)
    ]:
        _arguments.warn(
            f"no two bins of {', '.join(whole)} have 50 rows of each class at every lender, "
            "or they nearly repeat the bins of an earlier column, "
            "so an information value of 0 says nothing of them. Owners who declare the label under `outcomes` allow finer bins"
        )
    return found

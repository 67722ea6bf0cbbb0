"""That faults met loops midway, and that none ran ahead which was to be stepped. Their answers are checked with all the others."""

from ..record import Record
from ..work import Model
from .findings import Findings


def check(record: Record, findings: Findings) -> None:
    for order in record.all_orders:
        may_run_ahead = isinstance(order.work, Model) and order.work.loops != "step"
        if order.completed and order.result["stats"]["predicted_iterations"] and not may_run_ahead:
            findings.violate("stats", f"{order} was to be stepped, and reports {order.result['stats']}")
    watched = [order for order in record.orders if order.is_watched_closely]
    struck = [[order for order in watched if order.was_iterating_at(fault)] for fault in record.faults]
    for fault, orders in zip(record.faults, struck):
        if fault.aimed_at_loop and not orders:
            findings.violate("inconclusive", f"the {fault.kind} of {fault.node} met no loop between two of its steps")
    findings.figures.append(
        f"{sum(map(bool, struck))} of {len(struck)} faults came between the steps of {len(set().union(*struck))} descents"
    )

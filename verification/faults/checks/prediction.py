"""That the faults met both kinds of loop. Their answers are checked with all the others."""

from ..modellers import Poisson
from ..record import Record
from ..work import forced_plan
from .findings import Findings


def check(record: Record, findings: Findings) -> None:
    predicted = [order for order in record.orders if order.completed and order.result["stats"]["predicted_iterations"]]
    for order in predicted:
        if forced_plan(order.work) == {"force": {"loops": "step"}}:
            findings.violate("stats", f"{order} was to be stepped, and reports {order.result['stats']}")
    struck = [[order for order in predicted if order.was_predicting_at(fault)] for fault in record.faults]
    for fault, orders in zip(record.faults, struck):
        if fault.aimed_at_prediction and not orders:
            findings.violate("inconclusive", f"the {fault.kind} of {fault.node} met no loop between two of its passes")
    findings.figures.append(
        f"{len(predicted)} jobs were predicted, {sum(isinstance(order.work, Poisson) for order in predicted)} with a "
        f"Poisson link; {sum(map(bool, struck))} of {len(struck)} faults came between the passes of "
        f"{len(set().union(*struck))} of them"
    )

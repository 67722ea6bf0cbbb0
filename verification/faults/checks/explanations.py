"""An analyst is told why a job waits, and why it failed."""

import re

from ..record import Order, Record
from .findings import Findings

QUEUED_SECONDS = 10
BLOCKED_SECONDS = 30
STACK_TRACE = re.compile(r"Exception|\.java:\d+|\bjava\.\w+\.")


def check(record: Record, findings: Findings) -> None:
    held_up = [order for order in record.all_orders if _was_held_up(order)]
    for order in held_up:
        if not any(view.reply.get("waiting_for") for view in order.views):
            findings.violate("says-why", f"{order} was held up, and never said by what")
    for order in record.all_orders:
        if order.code:
            _check_error(record, order, findings)
    told = sum(any(view.reply.get("waiting_for") for view in order.views) for order in record.orders)
    findings.figures.append(f"{told} jobs said what they waited for; {len(held_up)} were queued or blocked for long")


def _was_held_up(order: Order) -> bool:
    """For so long that its client cannot have missed the reason by asking at the wrong moment."""
    queued = [view.received for view in order.views if view.reply["state"] == "QUEUED"]
    if queued and max(queued) - min(queued) >= QUEUED_SECONDS:
        return True
    return order.code == "SITE_UNREACHABLE" and order.ending.received - order.acceptances[0].received >= BLOCKED_SECONDS


def _check_error(record: Record, order: Order, findings: Findings) -> None:
    error = order.result["error"]
    message, hint = error.get("message"), error.get("hint")
    if not message or not hint or STACK_TRACE.search(f"{message} {hint}"):
        findings.violate("named-error", f"{order} failed with {error}")
    elif order.code == "SITE_UNREACHABLE" and not any(each.site in message for each in record.faults):
        findings.violate("named-error", f"{order} does not name the site that was away: {message}")
    if order.result["outputs"]:
        findings.violate("named-error", f"{order} failed, and yet has the outputs {order.result['outputs']}")

"""Promise 5: after 120 s without a site, and not before, the jobs that need it fail. The others go on."""

from statistics import median

from ..modellers import ModellersLoop
from ..record import Fault, Order, Record, instant
from ..work import Joined, Model, sites_of
from .findings import Findings

DEADLINE_SECONDS = 120
GRACE_SECONDS = 10
ENOUGH_JOBS = 20


def check(record: Record, findings: Findings) -> None:
    for order in record.all_orders:
        if order.code == "SITE_UNREACHABLE" and not _was_due(record, order):
            findings.violate(
                "not-before-120-s", f"{order} failed at {order.result['ended_at']}: {order.result['error']}"
            )
    for fault in record.faults:
        if (
            fault.node in record.book.size.sites
            and fault.kind != "clock"
            and DEADLINE_SECONDS + GRACE_SECONDS < fault.lifted - fault.struck < 1e6
        ):
            ended = [order for order in record.orders if order.ending]
            needing = [order for order in ended if _may_need(record, order, fault)]
            usual = [order for order in needing if not order.wait_for_sites]
            _check_those_in_need(fault, _without_built_products(fault, usual), findings)
            _check_the_others(fault, [order for order in ended if order not in needing], findings)
            if fault.intermediates_when_lifted:
                findings.violate(
                    "freed", f"{fault.node} still held {fault.intermediates_when_lifted:.0f} intermediates"
                )


def _may_need(record: Record, order: Order, fault: Fault) -> bool:
    sites = sites_of(order.work, record.book)
    if fault.kind == "link":
        return isinstance(order.work, Joined) and {fault.node, fault.peer} <= sites
    return fault.kind != "clock" and fault.node in sites


def _without_built_products(fault: Fault, orders: list[Order]) -> list[Order]:
    """A masked product that was asked for before its link broke may be there already."""
    asked = {order.work for order in orders if fault.kind == "link" and order.placed < fault.struck}
    return [order for order in orders if order.work not in asked]


def _was_due(record: Record, order: Order) -> bool:
    said = order.result["ended_at"]
    ended = min(max((record.true_time(node, said) for node in record.apis), default=instant(said)), order.ending.received)
    return any(
        _may_need(record, order, fault) and fault.ordered + DEADLINE_SECONDS <= ended <= fault.recovered
        for fault in record.faults
    )


def _check_those_in_need(fault: Fault, orders: list[Order], findings: Findings) -> None:
    """A job that is accepted after the deadline has its ten seconds from then."""
    waits = []
    for order in orders:
        accepted = order.acceptances[0].received
        due = max(fault.struck + DEADLINE_SECONDS, accepted)
        if due + GRACE_SECONDS < min(fault.lifted, order.ending.received):
            late = order.ending.received - fault.struck
            findings.violate("fails-by-130-s", f"{order} ended {late:.1f} s after {fault.node} was cut off")
        elif order.code == "SITE_UNREACHABLE" and accepted < fault.struck + DEADLINE_SECONDS < order.ending.received:
            waits.append(order.ending.received - fault.struck)
        if order.completed and fault.struck < order.placed and order.ending.received < fault.lifted:
            findings.violate("pinned-version", f"{order} completed without a word from {fault.node}")
    if len(waits) < ENOUGH_JOBS:
        findings.violate("fails-by-130-s", f"only {len(waits)} jobs failed on time without {fault.node}")
    else:
        findings.figures.append(
            f"without {fault.node}, {len(waits)} waiting jobs failed between {min(waits):.1f} and {max(waits):.1f} s; "
            f"it was back {fault.recovered - fault.lifted:.1f} s after the cut had healed"
        )


def _check_the_others(fault: Fault, orders: list[Order], findings: Findings) -> None:
    """A short job from the first half of the wait must not be kept until the blocked jobs have been cleared away."""
    deadline = fault.ordered + DEADLINE_SECONDS
    short = [order for order in orders if not isinstance(order.work, Model | ModellersLoop)]
    meanwhile = [order for order in short if fault.struck < order.placed < deadline]
    for order in meanwhile:
        if order.placed < deadline - DEADLINE_SECONDS / 2 and order.ending.received > deadline:
            findings.violate("others-proceed", f"{order} waited {order.ending.received - order.placed:.0f} s")
    done = [order for order in meanwhile if order.completed and order.ending.received < deadline]
    if len(done) < ENOUGH_JOBS:
        findings.violate("others-proceed", f"only {len(done)} jobs completed without {fault.node}")
    else:
        seconds = median(order.ending.received - order.placed for order in done)
        findings.figures.append(f"meanwhile {len(done)} other jobs came and completed, in a median of {seconds:.1f} s")

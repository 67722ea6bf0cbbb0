"""Promise 4: what was acknowledged stays, and every accepted job ends, in failure only for a reason."""

from collections import Counter
from itertools import combinations

from ..modellers import Chaotic
from ..record import Order, Record
from ..work import Probe
from .findings import Findings

LASTING = ("state", "attempt", "versions", "outputs", "printed", "error")
NO_VERDICT = (None, 307, 503)


def check(record: Record, findings: Findings) -> None:
    for order in record.orders:
        _check_acceptance(order, record.listings.get(order.analyst), findings)
        _check_permanence(order, findings)
        _check_end(record, order, findings)
    for order in record.given_up:
        _check_acceptance(order, None, findings)
        _check_permanence(order, findings)
        if order.ending:
            _check_end(record, order, findings)
    _check_the_cut_off(record, findings)
    _check_the_stalled(record, findings)
    ends = Counter(order.code or order.result.get("state", "never ended") for order in record.orders)
    exchanges = sum(len(order.exchanges) for order in record.orders)
    findings.figures.append(
        f"{len(record.orders)} jobs in {exchanges} requests: {', '.join(f'{n} {end}' for end, n in ends.most_common())}"
    )


def _check_acceptance(order: Order, listing: list[dict] | None, findings: Findings) -> None:
    listed = [job["id"] for job in listing or [] if job["request_id"] == order.request_id]
    ids = {exchange.reply["id"] for exchange in order.acceptances} | set(listed)
    if len(ids) > 1:
        findings.violate("one-job-a-request", f"request {order.request_id} made the jobs {sorted(ids)}")
    if order.job_id and listing is not None and order.job_id not in listed:
        findings.violate("durable", f"{order} was accepted, and is not among its analyst's jobs")
    for exchange in order.exchanges:
        if exchange.reuses_the_request_id:
            if exchange.status not in (*NO_VERDICT, 409):
                findings.violate("one-job-a-request", f"another script under the id of {order} gave {exchange.status}")
        elif exchange.status not in (*NO_VERDICT, 200, 202):
            claim = "durable" if exchange.status in (404, 409) else "explained-failure"
            findings.violate(claim, f"{exchange.method} {exchange.path} gave {exchange.status} {exchange.reply}")


def _check_the_cut_off(record: Record, findings: Findings) -> None:
    """A coordinator that can reach no other cannot make a new job durable, whatever it believes itself to be."""
    asked = 0
    for fault in record.faults:
        if fault.kind == "cut" and fault.node in record.apis:
            for order in record.all_orders:
                for exchange in order.exchanges:
                    alone = fault.struck < order.placed and exchange.received < fault.lifted
                    if alone and (exchange.method, exchange.coordinator) == ("POST", record.apis[fault.node]):
                        asked += 1
                        if exchange.status == 202:
                            findings.violate("deposed", f"{fault.node} accepted {order} while it was cut off")
    if asked:
        findings.figures.append(f"{asked} submissions of new jobs went to a coordinator that was cut off")


def _check_the_stalled(record: Record, findings: Findings) -> None:
    """While most of the coordinators' disks sync nothing, no new job can be durable."""
    stalls = [fault for fault in record.faults if fault.kind == "stall" and fault.node in record.apis]
    for majority in combinations(stalls, len(record.apis) // 2 + 1):
        since, until = max(fault.struck for fault in majority), min(fault.lifted for fault in majority)
        for order in record.orders:
            if any(since < order.placed and each.received < until for each in order.acceptances):
                findings.violate("durable", f"{order} was accepted while most of the ledger's disks were stalled")


def _check_permanence(order: Order, findings: Findings) -> None:
    ending = order.ending
    if not ending:
        return
    for view in order.views:
        binding = view.sent > ending.received or view.reply["state"] in ("COMPLETED", "FAILED")
        if changed := binding and [key for key in LASTING if view.reply.get(key) != ending.reply.get(key)]:
            findings.violate("durable", f"{order} was {ending.reply['state']}, and then its {changed} changed")
    for name in ending.reply["outputs"]:
        readings = order.readings(name)
        if any(reading.reply != readings[0].reply for reading in readings):
            findings.violate("durable", f"the output {name} of {order} changed")


def _check_end(record: Record, order: Order, findings: Findings) -> None:
    if not order.ending:
        last = order.views[-1].reply if order.views else {}
        findings.violate("every-job-ends", f"{order} is still {last.get('state')}: {last.get('waiting_for')}")
    elif not order.completed and not _may_fail(record, order):
        findings.violate("explained-failure", f"{order} failed with {order.result.get('error')}")
    elif order.result["attempt"] > 1 and not _may_start_over(record, order):
        findings.violate("first-attempt", f"{order} took {order.result['attempt']} attempts, with no leader harmed")


def _may_fail(record: Record, order: Order) -> bool:
    """Whether SITE_UNREACHABLE was due is for the check of promise 5 to say."""
    return (
        order.code == "SITE_UNREACHABLE"
        or (order.code == "CANCELLED" and order.cancelled)
        or (order.code == "TOO_FEW_ROWS" and isinstance(order.work, Probe))
        or (order.code == "NUMERICALLY_UNSTABLE" and isinstance(order.work, Chaotic))
    )


def _may_have_lost_its_version(record: Record, order: Order) -> bool:
    """A site that loses its disk and its mark gets back only its newest version."""
    for fault in record.faults:
        if fault.disk == "replaced" and fault.node in order.result["versions"] and order.met(fault):
            held = [each for each in record.publications if each.site == fault.node and each.ordered < fault.ordered]
            lost = {each.version for each in held[:-1]} - {held[-1].version}
            if order.placed < held[-1].served and order.result["versions"][fault.node] not in lost:
                return True
    return False


def _may_start_over(record: Record, order: Order) -> bool:
    """Only if its leader may have gone, or the version that it had pinned."""
    lost_a_leader = any(fault.may_cost_a_leader and order.met(fault) for fault in record.faults)
    return lost_a_leader or _may_have_lost_its_version(record, order)

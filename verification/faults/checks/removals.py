"""Once an operator has removed a site, new jobs do without it. That no other job does is checked with the results."""

from ..record import Record
from ..work import sites_of
from .findings import Findings


def check(record: Record, findings: Findings) -> None:
    for removal in (fault for fault in record.faults if fault.kind == "removal"):
        readers = [each for each in record.orders if each.completed and removal.node in sites_of(each.work, record.book)]
        meanwhile = [each for each in readers if removal.struck < each.placed and each.as_of(removal.lifted).ending]
        for order in meanwhile:
            if removal.node in order.result["versions"]:
                findings.violate("removed", f"{order} read {removal.node}, which had been removed")
        if not meanwhile:
            findings.violate("inconclusive", f"no job came and completed while {removal.node} was removed")
        findings.figures.append(f"{len(meanwhile)} jobs came and completed while {removal.node} was removed")

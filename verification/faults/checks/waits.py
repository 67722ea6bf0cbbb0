"""An outage costs a job that waits, or is resumed, no more than one iteration."""

import json
from collections import defaultdict

from ..record import Order, Record
from ..work import Carrier, sites_of
from .findings import Findings

Step = tuple[str, int, int, int]  # the job, its attempt, the attempt's leader, and the step
TRIES_PER_LEADER = 100_000


def check(record: Record, findings: Findings) -> None:
    orders = [order for order in record.orders if order.wait_for_sites or order.resumes]
    releases = _releases(record, {each.job_id for order in orders for each in (order, order.resumes) if each})
    most = 0
    for order in orders:
        if not order.completed:
            findings.violate("outlasts", f"{order} did not outlast the outage: {order.result.get('error')}")
        elif order.result["attempt"] != 1:
            findings.violate("outlasts", f"{order} began again")
        elif order.resumes and order.resumes.result["versions"] not in ({}, order.result["versions"]):
            findings.violate("pinned-version", f"{order} does not have the versions of the job that it resumes")
        elif isinstance(order.work, Carrier):
            for site in sites_of(order.work, record.book):
                most = max(most, repeats := _steps_repeated(order, releases[site]))
                if repeats > 1:
                    findings.violate("outlasts", f"{site} answered {repeats} of the iterations of {order} again")
    if orders:
        resumed = sum(order.resumes is not None for order in orders)
        findings.figures.append(
            f"{len(orders) - resumed} jobs waited and {resumed} were resumed; a site answered at most {most} of a loop's iterations again"
        )


def _releases(record: Record, jobs: set[str | None]) -> dict[str, list[tuple[Step, str]]]:
    """Each site's aggregates for those jobs, in order, each with its fragment. A check of ranges, which every run ends with, is left out."""
    found: dict[str, list[tuple[Step, str]]] = defaultdict(list)
    for site, folder in record.logs.items() if jobs else ():
        for line in map(json.loads, record.log_lines(site, folder)):
            if line["what"] == "partial" and line["job"] in jobs:
                found[site].append(((line["job"], line["attempt"], line["try"] // TRIES_PER_LEADER, line["step"]), line["fragment"]))
    return found


def _steps_repeated(order: Order, releases: list[tuple[Step, str]]) -> int:
    """Those in which the site released what it had released in an earlier step."""
    jobs = {order.job_id, order.resumes and order.resumes.job_id}
    first: dict[str, Step] = {}
    return len({step for step, fragment in releases if step[0] in jobs and first.setdefault(fragment, step) != step})

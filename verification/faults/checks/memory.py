"""No node outgrows its memory or dies, and nothing is left when the jobs are gone."""

from ..record import Record
from ..watch import ANONYMOUS, CAP, INTERMEDIATES, MISSED_PASSES, PASSES, PEAK, SPILLED, VERSIONS, WORK
from .findings import Findings

MIB = 2**20
ALLOWANCE = 1024 * MIB
SPILLED_BUDGETS = 128
LEAST_ROOM_TO_SPILL = 1024 * MIB
GATEWAYS_EXTRA = 384 * MIB
GATEWAYS_EXTRA_A_WORKER = 128 * MIB

# A job that can be resumed keeps only its versions and its stored replies.
IDLE_UNASKED = {INTERMEDIATES: 0, SPILLED: 0}
IDLE = IDLE_UNASKED | {VERSIONS: 1}


def check(record: Record, findings: Findings) -> None:
    sites = record.book.size.sites
    for site in sites:
        for gauge, limit in _limits(record, site).items():
            if (highest := record.highest[site, gauge]) > limit:
                findings.violate("within-budget", f"{gauge} of {site} reached {highest / MIB:.1f} MiB")
        for gauge, idle in IDLE.items():
            if gauge in IDLE_UNASKED and (left := record.left_unasked.get((site, gauge), idle)) != idle:
                findings.violate("freed", f"{gauge} of {site} is {left:.0f} while failed jobs can be resumed")
            if (left := record.last[site, gauge]) != idle:
                findings.violate("freed", f"{gauge} of {site} is {left:.0f} after all jobs have ended")
    for node, files in record.stored_replies.items():
        if files:
            findings.violate("freed", f"{node} has {files} pieces of stored replies after all jobs have ended")
    for node in sorted(record.deaths):
        findings.violate("stays-up", f"{node} died by itself")
    for node in sorted(record.out_of_memory):
        findings.violate("within-budget", f"{node} ran out of memory")
    if record.workers:
        _check_that_workers_scanned(record, findings)

    def most(gauge: str) -> float:
        return max(record.highest[site, gauge] for site in sites)

    findings.figures.append(
        f"at most {most(INTERMEDIATES):.0f} intermediates at a site, {most(SPILLED) / MIB:.0f} MiB spilled, "
        f"{most(PEAK) / MIB:.1f} of {record.budget // MIB} MiB for rows, {most(WORK) / MIB:.0f} MiB for work, "
        f"{most(ANONYMOUS) / MIB:.0f} MiB anonymous"
    )


def _limits(record: Record, site: str) -> dict[str, int]:
    """A gateway's figure for spill includes its workers'. The JVM's flags can be read only on the site's own machine."""
    workers = record.workers if site == record.book.size.lenders[0] else 0
    extra = GATEWAYS_EXTRA + GATEWAYS_EXTRA_A_WORKER * workers if workers else 0
    process = record.budget + ALLOWANCE + extra
    spill = (1 + workers) * max(SPILLED_BUDGETS * record.budget, LEAST_ROOM_TO_SPILL)
    limits = {PEAK: record.budget, ANONYMOUS: process, SPILLED: spill}
    # A gateway may take its extra on the heap, and again as direct memory.
    return limits | ({CAP: process + extra} if (site, CAP) in record.highest else {})


def _check_that_workers_scanned(record: Record, findings: Findings) -> None:
    passes, missed = (record.highest[record.book.size.lenders[0], gauge] for gauge in (PASSES, MISSED_PASSES))
    findings.figures.append(f"in one life of their gateway the workers made {passes:.0f} passes, and missed {missed:.0f}")
    if not passes:
        findings.violate("inconclusive", "the workers never scanned")

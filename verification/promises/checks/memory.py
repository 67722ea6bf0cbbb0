"""No node outgrows its memory or dies, and nothing is left when the jobs are gone."""

from ..record import Record
from ..watch import ANONYMOUS, INTERMEDIATES, PEAK, SPILLED, VERSIONS, WORK
from .findings import Findings

MIB = 2**20
ALLOWANCE = 1024 * MIB


def check(record: Record, findings: Findings) -> None:
    sites = record.book.size.sites
    for site in sites:
        for gauge, limit in ((PEAK, record.budget), (ANONYMOUS, record.budget + ALLOWANCE)):
            if (highest := record.highest[site, gauge]) > limit:
                findings.violate("within-budget", f"{gauge} of {site} reached {highest / MIB:.1f} MiB")
        for gauge, idle in ((INTERMEDIATES, 0), (SPILLED, 0), (VERSIONS, 1)):
            if (left := record.last[site, gauge]) != idle:
                findings.violate("freed", f"{gauge} of {site} is {left:.0f} after all jobs have ended")
    for node in sorted(record.deaths):
        findings.violate("stays-up", f"{node} died by itself")

    def most(gauge: str) -> float:
        return max(record.highest[site, gauge] for site in sites)

    findings.figures.append(
        f"at most {most(INTERMEDIATES):.0f} intermediates at a site, {most(SPILLED) / MIB:.0f} MiB spilled, "
        f"{most(PEAK) / MIB:.1f} of {record.budget // MIB} MiB for rows, {most(WORK) / MIB:.0f} MiB for work, "
        f"{most(ANONYMOUS) / MIB:.0f} MiB anonymous"
    )

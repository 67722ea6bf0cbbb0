"""What a member's security review relies on beside the gate: no way in, and a second copy of the log."""

from typing import Iterator

from ..record import Record
from .findings import Findings


def check(record: Record, findings: Findings) -> None:
    for site, ports in record.open_ports.items():
        is_gateway = record.workers and site == record.book.size.lenders[0]
        for_lenders = 1 if record.masked_joins and site in record.book.size.partners else 0
        if len(ports) > for_lenders and not is_gateway:
            findings.violate("dials-out", f"{site} listens on {sorted(ports)}")
    for site, copy in record.log_copies.items():
        known = max((seq for seq, _ in record.witnessed[site]), default=0)
        common = common_lines(record.log_lines(site, record.logs[site]), record.log_lines(site, copy))
        if common is None:
            findings.violate("two-copies", f"the copies of the log of {site} differ")
        elif common < known:
            findings.violate("two-copies", f"a copy of the log of {site} has {common} lines, and {known} were seen")


def common_lines(one: Iterator[bytes], other: Iterator[bytes]) -> int | None:
    """None if they differ before either ends. A site that is stopped may leave its last lines in one copy only."""
    count = 0
    for line, twin in zip(_whole(one), _whole(other)):
        if line != twin:
            return None
        count += 1
    return count


def _whole(lines: Iterator[bytes]) -> Iterator[bytes]:
    return (line for line in lines if line.endswith(b"\n"))

"""How much data and load a trial has. The faults and their timing are the same at every size."""

import os
from dataclasses import dataclass, replace

BYTES_A_NODE = 700 * 2**20
BYTES_A_ROW = 3800


@dataclass(frozen=True)
class Size:
    rows: int  # of the whole loan book, of which only the named sites take part
    lenders: tuple[str, ...]  # largest first
    partners: tuple[str, ...]
    publisher: str  # the lender whose data changes most often
    burst: int  # jobs at once
    arrivals_per_second: float
    cores: int  # that one such cluster keeps busy
    patience: int = 600  # seconds, for a job to get anywhere. No promise has this deadline

    @property
    def sites(self) -> tuple[str, ...]:
        return self.lenders + self.partners

    @property
    def clusters_at_once(self) -> int:
        """As many as this machine has cores and memory for."""
        return max(1, min(_cores() // self.cores, _memory() // (BYTES_A_NODE * (len(self.sites) + 4))))

    @property
    def cohorts_at_once(self) -> int:
        """As many as NumPy has cores and memory for, when each is a copy of most of the loans."""
        return max(1, min(self.cores, _cores(), _memory() // (BYTES_A_ROW * self.rows)))


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def _memory() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def _lenders(*numbers: int) -> tuple[str, ...]:
    return tuple(f"lender-{number:02d}" for number in numbers)


_PARTNERS = ("partner-1", "partner-2", "partner-3")

SIZES = {
    "small": Size(100_000, _lenders(5, 7, 9, 11), _PARTNERS[:2], "lender-07", 20, arrivals_per_second=1.5, cores=4),
    "full": Size(210_000, _lenders(*range(1, 15)), _PARTNERS, "lender-02", 200, arrivals_per_second=2, cores=8),
    "half": Size(1_050_000, _lenders(*range(1, 15)), _PARTNERS, "lender-09", 200, arrivals_per_second=1, cores=8),
    "stand-in": Size(2_100_000, _lenders(*range(1, 15)), _PARTNERS, "lender-09", 200, arrivals_per_second=2, cores=32),
}
# For a machine with a quarter of the cores that the stand-in is meant for.
SIZES["stand-in-slowly"] = replace(SIZES["stand-in"], arrivals_per_second=0.75, cores=8, patience=2400)

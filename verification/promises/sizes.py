"""How much data and load a trial has. The faults and their timing are the same at every size."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Size:
    rows: int  # of the whole loan book, of which only the named sites take part
    lenders: tuple[str, ...]  # largest first
    partners: tuple[str, ...]
    burst: int  # jobs at once
    arrivals_per_second: float
    cores: int  # that one such cluster keeps busy

    @property
    def sites(self) -> tuple[str, ...]:
        return self.lenders + self.partners


def _lenders(*numbers: int) -> tuple[str, ...]:
    return tuple(f"lender-{number:02d}" for number in numbers)


_PARTNERS = ("partner-1", "partner-2", "partner-3")

SIZES = {
    "small": Size(100_000, _lenders(5, 7, 9, 11), _PARTNERS[:2], burst=20, arrivals_per_second=1.5, cores=3),
    "full": Size(210_000, _lenders(*range(1, 15)), _PARTNERS, burst=200, arrivals_per_second=2, cores=10),
    "stand-in": Size(2_100_000, _lenders(*range(1, 15)), _PARTNERS, burst=200, arrivals_per_second=2, cores=32),
}

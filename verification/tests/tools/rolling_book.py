"""The book of `loan_book` through twelve months. In each, 2.8% of the loans arrive, 2.5% leave, and some default."""

from datetime import date

import numpy as np
import pandas as pd

from . import loan_book

MONTH_ENDS = [day.date() for day in pd.date_range("2024-12-31", periods=13, freq=pd.offsets.MonthEnd())]
POLICY = loan_book.POLICY | {"segments": {"loans": {"issued": ["2023-01-01"], "term": []}}}


class RollingBook:
    def __init__(self, rows: int) -> None:
        """It starts with about so many loans."""
        random = np.random.default_rng(7100)
        self._loans: dict[str, pd.DataFrame] = {}
        self._months: dict[str, pd.DataFrame] = {}
        for lender, loans in loan_book.drawn(rows * 4 // 3).items():
            size = len(loans)
            arrives = np.sort(np.where(random.random(size) < 0.75, 0, random.integers(1, 13, size)))
            lent = pd.to_datetime(MONTH_ENDS)[arrives] - pd.to_timedelta(random.integers(0, 28, size), "D")
            self._loans[lender] = loans.assign(issued=loans.issued.where(arrives == 0, lent))
            # A fifth of the old loans that go bad, and all the new ones, do so within the year or after it.
            later = np.where((arrives > 0) | (random.random(size) < 0.2), arrives + random.integers(1, 13, size), 0)
            months = {"arrives": arrives, "leaves": arrives + random.geometric(0.025, size), "defaults": later}
            self._months[lender] = pd.DataFrame(months, index=loans.index)

    @property
    def lenders(self) -> list[str]:
        return list(self._loans)

    def export(self, lender: str, day: date) -> pd.DataFrame:
        month, loans, months = MONTH_ENDS.index(day), self._loans[lender], self._months[lender]
        return loans.assign(bad=loans.bad * (months.defaults <= month))[(months.arrives <= month) & (months.leaves > month)]

    def pooled(self, as_of: dict[str, date]) -> pd.DataFrame:
        return pd.concat(self.export(lender, day) for lender, day in as_of.items())

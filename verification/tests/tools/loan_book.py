"""A drawn book like a real one: seven uneven lenders, the smallest with 1%, 3% defaults, gaps, special codes and rare levels."""

import numpy as np
import pandas as pd

from .books import LIBRARY

PERCENT = (32, 24, 17, 12, 9, 5, 1)
POLICY = LIBRARY | {"segments": {"loans": {"term": [], "issued": ["2023-01-01"]}}, "outcomes": {"loans": ["bad"]}}


def drawn(rows: int, further_columns: int = 0) -> dict[str, pd.DataFrame]:
    """Each lender's loans. Their borrowers' incomes and scores differ a little."""
    random = np.random.default_rng(6500)
    lender = np.repeat(np.arange(len(PERCENT)), [rows * percent // 100 for percent in PERCENT])
    rows, lean = len(lender), random.normal(0, 0.15, len(PERCENT))[lender]
    quality = random.normal(lean)

    def related(weight: float) -> np.ndarray:
        return weight * quality + np.sqrt(1 - weight**2) * random.normal(size=rows)

    def with_gaps(values: np.ndarray, share: float) -> np.ndarray:
        return np.where(random.random(rows) < share, np.nan, values)

    def levels(names: str, shares: list[float]) -> np.ndarray:
        return random.choice(names.split(), rows, p=np.divide(shares, sum(shares)))

    income = np.round(np.exp(10.9 + 0.5 * related(0.3) + lean), -2)
    loans = pd.DataFrame(
        {
            "term": levels("short long", [70, 30]),
            "issued": pd.Timestamp("2021-01-01") + pd.to_timedelta(random.integers(0, 1461, rows), "D"),
            "grade": np.array(list("ABCDEFG"))[np.searchsorted([-0.9, -0.1, 0.6, 1.2, 1.9, 2.7], -related(0.7))],
            "home": levels("mortgage rent own other none", [48, 39, 12, 0.3, 0.05]),
            "purpose": levels("debt card house car health business moving wedding", [50, 22, 10, 6, 5, 4, 2.5, 0.5]),
            "amount": np.round(np.exp(random.normal(9.3, 0.6, rows)), -2),
            "income": with_gaps(income, 0.06),
            "rate": np.round(13 - 3.5 * related(0.7), 2),
            "score": np.where(random.random(rows) < 0.04, -9, np.round(690 + 45 * related(0.6))),
            "utilization": np.round(np.clip(0.65 - 0.45 * related(0.4), 0, 1), 3),
            "age": np.round(21 + random.gamma(4, 5, rows)),
            "inquiries": random.poisson(np.exp(-0.3 * related(0.5))),
            "months_employed": with_gaps(np.round(random.exponential(70, rows)), 0.004),
            "arrears": np.where(related(0.4) < -1.3, np.round(random.lognormal(6, 1, rows), 2), 0),
        }
    )
    for number in range(further_columns):
        loans[f"bureau_{number}"] = with_gaps(np.round(np.exp(number % 7 + 0.6 * related(0.2)), 2), 0.05 * (number % 3))
    risk = -4.05 - 1.05 * quality + 0.35 * (loans.term == "long") + 0.5 * (loans.purpose == "business")
    loans["bad"] = 1 * (random.logistic(size=rows) < risk)
    return {f"lender-{at + 1}": loans[lender == at] for at in range(len(PERCENT))}

"""A book with all that makes real files awkward: odd names, many levels, heavy tails and gaps, and unlike lenders."""

import numpy as np
import pandas as pd

LABEL = "default?"


def frame(lender: np.ndarray) -> pd.DataFrame:
    rows, random = len(lender), np.random.default_rng(261)

    def levels(names, skew=1.0):
        shares = 1 / np.arange(1, len(names) + 1) ** skew
        return random.choice(np.array(names, dtype=object), rows, p=shares / shares.sum())

    def without(share, values):
        return pd.Series(values).mask(random.random(rows) < share)

    risk = random.normal(size=rows)
    return pd.DataFrame(
        {
            "annual inc. ($)": without(0.08, np.exp(10.8 - 0.2 * risk + 0.7 * random.normal(size=rows)).round()),
            "30-59 days late": random.poisson(np.exp(risk - 2)),
            "class": levels(["A", "B | C", 'the "D" grade', "é, è", "E\\F"], 0.5),
            "loan.amount": (random.gamma(2, 6, rows).round() + 1) * 1000,
            "state": levels([f"S{number:02d}" for number in range(50)]),
            "zip": levels([f"{number:03d}xx" for number in range(700)], 0.7),
            "employer": without(0.3, [f"firm {number}" for number in random.integers(0, rows, rows)]),
            "months since arrears": without(0.9, random.integers(0, 120, rows)),
            "score": np.where(random.random(rows) < 0.05, -999, (690 - 30 * risk + random.normal(0, 30, rows)).round()),
            "rate": pd.Series(1e-4 * (9 + risk + random.normal(size=rows))).mask(lender == 2),
            "product": np.where(lender == 1, levels(["card", "car"]), "mortgage"),
            "größe": without(0.002, random.normal(size=rows)),
            "opened": without(0.05, pd.Timestamp("2015-01-01") + pd.to_timedelta(random.integers(0, 3000, rows), "D")),
            "verified": without(0.2, np.where(random.random(rows) < 0.4, "true", "false")),
            "write-off": np.where(random.random(rows) < 0.01, random.pareto(1.1, rows) * 1e4, 0),
            "policy": 1,
            "unused": np.nan,
            LABEL: (random.random(rows) < 1 / (1 + np.exp(2.7 - risk))).astype(int),
        }
    )

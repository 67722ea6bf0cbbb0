"""A small book with gaps, infinities and far codes, at two lenders, beside a bureau that knows more people."""

from pathlib import Path

import numpy as np
import pandas as pd

SPLIT = {"north": 6000, "south": 3000}
ROWS = sum(SPLIT.values())


def _loans() -> pd.DataFrame:
    random = np.random.default_rng(523)
    x, age = random.normal(size=ROWS), 20.0 + np.arange(ROWS) % 40
    debt = np.where(random.random(ROWS) < 0.3, 0, np.exp(random.normal(3, 1, ROWS)).round(1) + 1)
    score = random.normal(650, 50, ROWS).round(1)
    score[[0, 40, 80]] = np.nan
    home = random.choice(["own", "rent", "None", "N/A"], ROWS)
    income = np.exp(8 + 0.4 * x) * np.where(age < 40, 1, 40)
    row = np.arange(ROWS)
    south, five = row >= SPLIT["north"], (row >= SPLIT["north"]) & (row < SPLIT["north"] + 5)
    with np.errstate(divide="ignore"):
        log_debt, ratio = np.log(debt), 50 / debt
    return pd.DataFrame(
        {
            "x": x,
            "age": age,
            "debt": debt,
            "log_debt": log_debt,
            "ratio": ratio,
            "score": score,
            "gappy": np.where(random.random(ROWS) < 0.2, np.nan, random.integers(0, 3, ROWS)),
            "paid": pd.Series(random.random(ROWS) < 0.5, dtype="boolean").mask(random.random(ROWS) < 0.15),
            "home": home,
            "ltv": random.integers(1, 13, ROWS) / 10,
            "high_code": np.where(age >= 57, 999999999999, x),
            "both_codes": np.select([age >= 57, age >= 54], [-999999999999, 99999], x),
            "balance": np.select([age >= 58, age >= 56], [60 + x, x - 60], x),
            "income": income,
            # A few rows of each age group lie among the other's.
            "stray_income": np.where(np.arange(ROWS) % 997 == 0, np.where(age < 40, 1e7, 1), income),
            "int.rate": random.uniform(1, 9, ROWS),
            "y": (random.logistic(size=ROWS) < x + (home == "N/A") - 0.5).astype(int),
            # Missing in half of one lender's rows, and in five of the other's.
            "uneven": pd.Series(x).mask((np.arange(ROWS) % 2 == 0) & (np.arange(ROWS) < SPLIT["north"] + 10)),
            # In each of these, five of one lender's rows keep most of the other's in one bin.
            "apart": pd.Series(x - 4 * south).mask(five | (~south & (row % 50 == 0))),
            "sparse": pd.Series(x).where(~south | five),
            "heap": np.select([five, south | (row % 10 == 0)], [7, -1.0 * (x > 0)], np.exp(x)),
            "steps": pd.Series(1.0 * (x > 0.25)).mask(five | (~south & (row % 2 == 0))),
            # One product takes another's place, but for a few rows.
            "product": np.select([x > 0.5, x > 0], [np.where((age < 40) ^ (row % 97 == 0), "old", "new"), "b"], "c"),
        }
    )


LOANS = _loans()


def write(folder: Path) -> None:
    first = 0
    for site, rows in SPLIT.items():
        (folder / site).mkdir(parents=True)
        own = LOANS[first : first + rows]
        own.to_csv(folder / site / "loans.csv", index_label="key")
        pd.DataFrame({"debt": own.ltv * 7}).to_csv(folder / site / "cards.csv", index_label="key")
        first += rows
    (folder / "partner").mkdir()
    scores = pd.DataFrame({"score": np.random.default_rng(524).normal(650, 50, ROWS + 4000)})
    scores.to_csv(folder / "partner" / "bureau.csv", index_label="key")

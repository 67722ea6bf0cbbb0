"""A small loan book with named columns whose sizes span fifteen orders of magnitude."""

from pathlib import Path

import numpy as np
import pandas as pd

SPLIT = {"north": 3000, "south": 1800, "west": 1200}
ROWS = sum(SPLIT.values())

_random = np.random.default_rng(71)
_normal = _random.normal(size=(ROWS, 5)) + 0.8 * _random.normal(size=(ROWS, 1))

LOANS = pd.DataFrame(
    {
        "income": np.exp(11 + 0.4 * _normal[:, 0]),
        "opened at": 1.7e9 + 3e4 * _normal[:, 1],
        "vintage": _random.integers(1, 9, ROWS).astype(float),
        "daily_rate": 2e-4 + 1e-6 * _normal[:, 2],
        "utilisation": 0.5 + 0.1 * _normal[:, 3],
        "secured": (_random.random(ROWS) < 0.4).astype(float),
        "balance": 2e8 + 5e7 * _normal[:, 4],
    }
)
_signal = ((LOANS - LOANS.mean()) / LOANS.std()).to_numpy() @ [-0.6, 0.2, 0.1, 0.5, 0.7, -0.4, 0.0]
OUTCOMES = pd.DataFrame(
    {
        "margin": 40 + _signal + _random.normal(size=ROWS),
        "defaulted": (_random.logistic(size=ROWS) < _signal - 1).astype(float),
    }
)


def write(folder: Path) -> None:
    first = 0
    for site, rows in SPLIT.items():
        (folder / site).mkdir(parents=True)
        for name, frame in {"loans": LOANS, "outcomes": OUTCOMES}.items():
            frame[first : first + rows].to_csv(folder / site / f"{name}.csv", index_label="key")
        first += rows

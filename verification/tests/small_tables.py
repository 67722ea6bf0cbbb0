"""What the small cluster holds. Each dataset here is also the pooled matrix."""

from pathlib import Path

import numpy as np

from ..harness.data import key_of, write_csv, write_split

# Key order is not name order.
SPLIT = {"lender-02": 1500, "lender-03": 400, "lender-01": 2100}
ROWS = sum(SPLIT.values())

_random = np.random.default_rng(48)


def _features(rows: int) -> np.ndarray:
    return _random.normal(1, 1, size=(rows, 12)) + _random.normal(size=(rows, 3)) @ _random.normal(size=(3, 12))


POINTS = _features(ROWS)
TRIPLED = _features(3 * ROWS)
TARGET = POINTS @ _random.normal(size=(12, 1)) + _random.normal(size=(ROWS, 1))
EXTRA = _random.normal(size=(ROWS, 3))

# A column that is zero in all but three rows of each site, and one with an enormous value at each site.
ODD = np.column_stack([np.zeros(ROWS), _random.uniform(1, 2, ROWS)])
for _first in np.cumsum([0, *SPLIT.values()])[:-1]:
    ODD[_first : _first + 3, 0] = _random.uniform(1, 2, 3)
    ODD[_first + 5, 1] = 1e9


def write(folder: Path) -> None:
    for name, values in {"points": POINTS, "target": TARGET, "odd": ODD}.items():
        write_split(folder, name, values, SPLIT)
    write_split(folder, "tripled", TRIPLED, {site: 3 * rows for site, rows in SPLIT.items()})
    shuffled = _random.permutation(ROWS)
    write_csv(folder / "partner-1" / "extra.csv", key_of(shuffled), EXTRA[shuffled])
    write_csv(folder / "partner-1" / "strangers.csv", key_of(shuffled) + 1, EXTRA[shuffled])

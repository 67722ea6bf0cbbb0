"""Two lenders' borrowers, and a partner's columns for them."""

from pathlib import Path

import numpy as np

from ...harness.data import key_of, write_csv, write_split

LENDERS = {"north": 2000, "south": 2000}
ROWS = sum(LENDERS.values())

_random = np.random.default_rng(7)
SALARY = _random.uniform(20_000, 90_000, ROWS)
TERM = _random.integers(12, 61, ROWS)
# A rank within each lender, from 1.
RANK = np.concatenate([1 + _random.permutation(rows) for rows in LENDERS.values()])
BUREAU = _random.uniform(2, 8, (ROWS, 2))


def write_loans(folder: Path) -> None:
    write_split(folder, "loans", np.column_stack([SALARY, TERM, RANK]), LENDERS)


def write(folder: Path) -> None:
    write_loans(folder)
    write_csv(folder / "partner" / "bureau.csv", key_of(np.arange(ROWS)), BUREAU)

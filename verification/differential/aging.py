"""What time does to a book: closed loans beside large ones, an export in sorted order, new rows of another scale."""

import numpy as np

# The levels of the two text columns, in the order of their codes.
LEVELS = (("family", "owner", "rent"), ("boat", "car", "debt", "house"))
_NEW_SCALES = (1e-7, 1e-3, 0.01, 100, 1e3, 1e7)


def balances(random: np.random.Generator, closed: np.ndarray) -> np.ndarray:
    """Skewed amounts, but a few cents where a loan is closed."""
    amounts = np.round(random.lognormal(random.uniform(8, 14), random.choice([0.05, 0.5, 1]), len(closed)), 2)
    return np.where(closed, random.integers(0, random.integers(3, 6), len(closed)) / 100, amounts)


def text_codes(random: np.random.Generator, rows: int) -> np.ndarray:
    """The second column has missing cells."""
    codes = np.column_stack([random.integers(1, len(levels) + 1, rows) for levels in LEVELS]).astype(float)
    codes[random.random(rows) < 0.2, 1] = np.nan
    return codes


def code_of(level: str) -> int:
    return {name: code for levels in LEVELS for code, name in enumerate(levels, 1)}[level]


def spelled(codes: np.ndarray) -> list[list[str]]:
    return [
        ["" if np.isnan(code) else levels[int(code) - 1] for code, levels in zip(row, LEVELS, strict=True)]
        for row in codes
    ]


def last_rows(random: np.random.Generator, lender: np.ndarray) -> np.ndarray:
    """Marks the rows that each lender appends."""
    sizes = np.bincount(lender)
    return np.concatenate([np.arange(size) >= size * random.uniform(0.5, 0.8) for size in sizes])


def sorted_order(column: np.ndarray, lender: np.ndarray, appended: np.ndarray) -> np.ndarray:
    """Sorts each lender's two publications by the column."""
    return np.lexsort((column, appended, lender))


def rescaled(random: np.random.Generator, table: np.ndarray, appended: np.ndarray) -> np.ndarray:
    factors = np.where(random.random(table.shape[1]) < 0.25, random.choice(_NEW_SCALES, table.shape[1]), 1)
    return np.where(appended[:, None], table * factors, table)

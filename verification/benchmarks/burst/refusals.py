"""The columns that a lender with approved scripts refuses. `docs/security.md` has the rules."""

import numpy as np

THRESHOLD = 50
MOST_CODES, LARGEST_CODE = 12, 99
ROWS_AT_ONCE = 1 << 16
# Among more rows, no two of the tape's columns agree in all but a few.
MOST_ROWS_ALIKE = 1000
ODDS_OF_CHANCE = 4
HEAVY_SHARE = 0.25


class LenderRules:
    """Of one lender's rows. The label counts as a last column."""

    def __init__(self, cells: np.ndarray, label: np.ndarray) -> None:
        self._cells, self._label = cells, label
        self._amount = np.array([(column == 0).any() and _is_amount(column) for column in cells.T])
        self._flag = np.array([np.isin(column, (0, 1)).all() for column in cells.T])
        shared_gaps = np.zeros((cells.shape[1],) * 2)
        for first in range(0, len(cells), ROWS_AT_ONCE):
            shared_gaps += _shared_rows(np.isnan(cells[first : first + ROWS_AT_ONCE]))

        # A class is a column and a value that its rows do not have.
        classes = [(at, value) for at, column in enumerate([*cells.T, label]) for value in _heavy_values(column)]
        self._columns, self._values = (np.array(each) for each in zip(*classes, strict=True))
        self._counts = np.isin(self._columns, [*np.flatnonzero(self._flag), cells.shape[1]])

        # The columns whose gaps are those of an earlier one, but for a few rows.
        gaps = shared_gaps.diagonal()
        near = _are_few(gaps[:, None] + gaps - 2 * shared_gaps) & (gaps >= THRESHOLD)
        self.near_gaps = np.tril(near, -1).any(axis=1)

    def thin_pairs(self, inside: np.ndarray) -> np.ndarray:
        """The columns that form a cell of a few of these rows. Two flags' cells are only counted, and are exempt."""
        shared = np.where(np.outer(self._counts, self._counts), THRESHOLD, 0.0)
        for first in range(0, len(inside), ROWS_AT_ONCE):
            rows = slice(first, first + ROWS_AT_ONCE)
            wanted = np.flatnonzero((shared < THRESHOLD).any(axis=0))
            block = np.column_stack([self._cells[rows][inside[rows]], self._label[rows][inside[rows]]])
            block = block.take(self._columns[wanted], axis=1)
            shared[np.ix_(wanted, wanted)] += _shared_rows(abs(block - self._values[wanted]) > 0)
        pairs = np.zeros((self._cells.shape[1] + 1,) * 2, dtype=bool)
        one, other = np.nonzero(_are_few(shared))
        pairs[self._columns[one], self._columns[other]] = True
        return pairs

    def thin_among(self, cells: np.ndarray) -> np.ndarray:
        """The columns that are known, or other than zero, in only a few of these rows."""
        known, filled = (~np.isnan(cells)).sum(axis=0), (abs(cells) > 0).sum(axis=0)
        exceptions = _are_few(filled) & (np.where(self._amount, 2, 10) * filled < known)
        return (_are_few(known) | exceptions) & ~self._flag

    def alike_among(self, cells: np.ndarray) -> np.ndarray:
        """The amounts that equal an earlier number in all but a few of these rows."""
        alike = np.zeros(cells.shape[1], dtype=bool)
        for at in np.flatnonzero(self._amount & (len(cells) <= MOST_ROWS_ALIKE)):
            own, earlier = cells[:, [at]], cells[:, :at][:, ~self._flag[:at]]
            differing = ((earlier != own) & ~(np.isnan(earlier) & np.isnan(own))).sum(axis=0)
            agreeing = ((earlier == own) & (own != 0)).sum(axis=0)
            alike[at] = (_are_few(differing) & (differing <= ODDS_OF_CHANCE * agreeing)).any()
        return alike


def _heavy_values(column: np.ndarray) -> list[float]:
    """Zero, and each value that most rows of some cell might have. A site finds those of each cell."""
    values, rows = np.unique(column[:ROWS_AT_ONCE][abs(column[:ROWS_AT_ONCE]) > 0], return_counts=True)
    return [0.0, *values[rows >= HEAVY_SHARE * min(len(column), ROWS_AT_ONCE)]] if len(values) > 1 else [0.0, *values]


def _shared_rows(members: np.ndarray) -> np.ndarray:
    bits = members.astype(np.float32)
    return bits.T @ bits


def _are_few(rows: np.ndarray) -> np.ndarray:
    return (rows > 0) & (rows < THRESHOLD)


def _is_amount(column: np.ndarray) -> bool:
    values = np.unique(column)
    known = values[~np.isnan(values)]
    return len(values) > MOST_CODES or bool((known % 1 != 0).any() or (abs(known) > LARGEST_CODE).any())

"""The columns that a lender with approved scripts refuses. `docs/security.md` has the rules."""

import numpy as np

THRESHOLD = 50
MOST_CODES, LARGEST_CODE = 12, 99
ROWS_AT_ONCE = 1 << 16
# Among more rows, no two of the tape's columns agree in all but a few.
MOST_ROWS_ALIKE = 1000
ODDS_OF_CHANCE = 4


class LenderRules:
    """Of one lender's rows. The label counts as a last column."""

    def __init__(self, cells: np.ndarray, label: np.ndarray) -> None:
        columns = [*cells.T, label]
        shared, shared_gaps = np.zeros((2, len(columns), len(columns)))
        for first in range(0, len(cells), ROWS_AT_ONCE):
            block = np.column_stack([cells[first : first + ROWS_AT_ONCE], label[first : first + ROWS_AT_ONCE]])
            shared += _shared_rows(block != 0)
            shared_gaps += _shared_rows(np.isnan(block))

        # An amount that has zeros, and another such column, which are both other than zero in only a few rows.
        sparse = shared.diagonal() < len(cells)
        amount = np.array([sparse[at] and _is_amount(column) for at, column in enumerate(columns)])
        self._amount = amount[:-1]
        self._flag = np.array([np.isin(column, (0, 1)).all() for column in cells.T])
        self.rare_pairs = _are_few(shared) & np.outer(amount, sparse)
        self.rare_pairs |= self.rare_pairs.T
        np.fill_diagonal(self.rare_pairs, False)

        # The columns whose gaps are those of an earlier one, but for a few rows.
        gaps = shared_gaps.diagonal()
        near = _are_few(gaps[:, None] + gaps - 2 * shared_gaps) & (gaps >= THRESHOLD)
        self.near_gaps = np.tril(near, -1).any(axis=1)[:-1]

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


def _shared_rows(members: np.ndarray) -> np.ndarray:
    bits = members.astype(np.float32)
    return bits.T @ bits


def _are_few(rows: np.ndarray) -> np.ndarray:
    return (rows > 0) & (rows < THRESHOLD)


def _is_amount(column: np.ndarray) -> bool:
    values = np.unique(column)
    known = values[~np.isnan(values)]
    return len(values) > MOST_CODES or bool((known % 1 != 0).any() or (abs(known) > LARGEST_CODE).any())

"""One core's rows of the pooled matrix, and the sums that the pooled batch takes of them.

All jobs that tame tails alike share one working matrix: the dense columns with zeros in their gaps, a flag for each
pattern of gaps, and a one. A fill is a coefficient of such a flag, and a job's own caps are a sparse correction.
"""

import time
from dataclasses import dataclass

import numpy as np
from scipy import sparse

from ...harness.data import LoanData
from .cohorts import Cohort
from .jobs import DENSE_COLUMNS

WIDEST = 2 * DENSE_COLUMNS + 1
COPY_ROWS = 512


@dataclass(frozen=True)
class Selection:
    """A job's rows. Without lenders, those of all."""

    cohort: Cohort = Cohort()
    lenders: tuple[int, ...] = ()


Caps = tuple[float, ...] | None


class Rows:
    def __init__(self, data: LoanData, rows: slice, points: np.ndarray) -> None:
        self._loans = np.array(data["loans"][rows])
        self._lender = np.array(data["lender"][rows, 0])
        self._factors = np.hstack([np.ones((len(self._loans), 1)), data["margins"][rows], data["defaults"][rows]])
        self._space = np.ones(len(self._loans) * (WIDEST if np.isnan(self._loans).any() else DENSE_COLUMNS + 1))
        self._first_row, self._points = rows.start, points

    def present_sums(self) -> np.ndarray:
        """Rows: how many cells of each dense column are not missing, their sum, and the sum of their squares."""
        dense = self._loans[:, :DENSE_COLUMNS]
        return np.vstack([(~np.isnan(dense)).sum(axis=0), np.nansum(dense, axis=0), np.nansum(dense**2, axis=0)])

    def clean(self, means: np.ndarray, reach: np.ndarray) -> None:
        dense = self._loans[:, :DENSE_COLUMNS]
        np.copyto(dense, means, where=np.isnan(dense))
        np.clip(dense, means - reach, means + reach, out=dense)

    def gap_prints(self) -> np.ndarray:
        """Three whole numbers for each dense column, which add up over cores. Equal gaps give equal numbers."""
        weights = np.random.default_rng(self._first_row).integers(1, 1 << 20, (3, len(self._loans))).astype(float)
        prints = np.zeros((3, DENSE_COLUMNS))
        for block in _blocks(len(self._loans), COPY_ROWS):
            prints += weights[:, block] @ np.isnan(self._loans[block, :DENSE_COLUMNS]).astype(float)
        return prints

    def first_logarithms(self) -> np.ndarray:
        """Rows: the sums of the logarithms in the first few rows, and how many rows those are."""
        logarithms = np.log(1 + np.nan_to_num(self._loans[:COPY_ROWS, :DENSE_COLUMNS]))
        return np.vstack([logarithms.sum(axis=0), np.full(DENSE_COLUMNS, len(logarithms))])

    def prepare(self, pivots: np.ndarray | None, lowest: np.ndarray, highest: np.ndarray, flagged: np.ndarray) -> None:
        """Makes the working matrix, with flags for the gaps of the columns `flagged`.

        With `pivots` it has the logarithms less those, and otherwise the cells under the jobs' highest caps.
        """
        rows, width = len(self._loans), DENSE_COLUMNS + len(flagged) + 1
        if len(self._space) < rows * width:
            self._space = np.empty(rows * width)
        self._x = self._space[: rows * width].reshape(rows, width)
        for block in _blocks(rows, COPY_ROWS):
            source, target = self._loans[block, :DENSE_COLUMNS], self._x[block]
            gaps = np.isnan(source)
            known = np.where(gaps, 0, source)
            target[:, :DENSE_COLUMNS] = np.minimum(known, highest) if pivots is None else np.log(1 + known) - pivots
            target[:, DENSE_COLUMNS:-1], target[:, -1] = gaps[:, flagged], 1
        high = np.nonzero(self._x[: rows if (lowest < highest).any() else 0, :DENSE_COLUMNS] > lowest)
        self._high = high[0], high[1], self._x[high]
        self._shared: dict[tuple[Selection, bool], np.ndarray] = {}

    def moments(self, selection: Selection, caps: Caps, gram: bool) -> np.ndarray:
        """Rows: sums of x, of x times the margin, of x times the default label, and of x squared. Then X'X if asked."""
        inside = self._inside(selection)
        if (selection, gram) not in self._shared:
            self._shared[selection, gram] = self._shared_moments(np.flatnonzero(inside), gram)
        sums = self._shared[selection, gram].copy()
        rows, cols, cuts = self._cuts(inside, caps)
        if len(cuts):
            starts = np.searchsorted(rows, np.arange(len(self._x) + 1))
            change, uncut = sparse.csc_matrix((cuts, cols, starts), shape=self._x.shape[::-1]), self._x[rows, cols]
            sums[:3] += (change @ self._factors).T
            sums[3] += np.bincount(cols, cuts * (2 * uncut + cuts), self._x.shape[1])
            if gram:
                # With M = X + D/2, the corrected table is X'X + D'M + M'D.
                self._x[rows, cols] = uncut + cuts / 2
                mixed = change @ self._x
                self._x[rows, cols] = uncut
                sums[4:] += mixed + mixed.T
        return sums

    def _shared_moments(self, rows: np.ndarray, gram: bool) -> np.ndarray:
        width = self._x.shape[1]
        sums = np.zeros((4 + gram * width, width))
        for block in _blocks(len(rows), 4 * COPY_ROWS if gram else COPY_ROWS):
            x = self._x[rows[block]]
            sums[:3] += self._factors[rows[block]].T @ x
            sums[3] += np.einsum("ij,ij->j", x, x)
            if gram:
                sums[4:] += x.T @ x
        return sums

    def _inside(self, selection: Selection) -> np.ndarray:
        return selection.cohort.mask(self._loans) & (np.isin(self._lender, selection.lenders) | (not selection.lenders))

    def _cuts(self, inside: np.ndarray, caps: Caps) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The rows and columns of the cells that these caps lower, and the change of each."""
        rows, cols, values = self._high
        cuts = np.take(caps, cols) - values if caps else np.zeros_like(values)
        cut = (cuts < 0) & inside[rows]
        return rows[cut], cols[cut], cuts[cut]

    def stack(self, jobs: list[tuple[Selection, Caps]], block_rows: int) -> None:
        """Gets ready for passes of these jobs, with a mask and a correction for each block of rows."""
        masks = np.array([self._inside(selection) for selection, _ in jobs])
        cuts = [self._cuts(mask, caps) for mask, (_, caps) in zip(masks, jobs, strict=True)]
        job = np.repeat(np.arange(len(jobs), dtype=np.int32), [len(each[0]) for each in cuts])
        rows, cols, values = (np.concatenate(each) for each in zip(*cuts, strict=True))
        order, width = np.argsort(rows, kind="stable"), self._x.shape[1]
        job, rows, cols, values = job[order], rows[order], cols[order], values[order]
        self._stack = []
        for block in _blocks(len(self._x), block_rows):
            own, height = slice(*np.searchsorted(rows, [block.start, block.stop])), block.stop - block.start
            places = job[own] * height + rows[own] - block.start, job[own] * width + cols[own]
            change = sparse.coo_matrix((values[own], places), shape=(len(jobs) * height, len(jobs) * width))
            self._stack.append((self._x[block], masks[:, block].astype(float), change, change.T))

    def stacked_pass(self, jobs: int, monitored: int) -> np.ndarray:
        """For each point w, sums x sigmoid(x.w). For the first few, also log(1 + exp(-x.w)), in a last column."""
        width = self._x.shape[1]
        negated = -self._points[: jobs * width].reshape(jobs, width)
        total, part, logs = np.zeros((jobs, width)), np.empty((jobs, width)), np.zeros(jobs)
        for block, masks, change, transposed in self._stack:
            scores = negated @ block.T
            if change.nnz:
                scores += (change @ negated.ravel()).reshape(scores.shape)
            np.exp(scores, out=scores)
            scores += 1
            if monitored:
                logs[:monitored] += np.einsum("ij,ij->i", np.log(scores[:monitored]), masks[:monitored])
            total += np.matmul(np.divide(masks, scores, out=scores), block, out=part)
            if change.nnz:
                total += (transposed @ scores.ravel()).reshape(total.shape)
        return np.column_stack([total, logs])

    def newton_sums(self, selection: Selection, caps: Caps, point: np.ndarray) -> np.ndarray:
        """With p = sigmoid(x.point), a row with the sum of x p, and then the sum of x x' p (1 - p)."""
        rows, sums = np.flatnonzero(self._inside(selection)), np.zeros((1 + len(point), len(point)))
        for block in _blocks(len(rows), COPY_ROWS):
            x = self._x[rows[block]]
            if caps:
                np.minimum(x[:, :DENSE_COLUMNS], caps, out=x[:, :DENSE_COLUMNS])
            p = 1 / (1 + np.exp(-(x @ point)))
            sums[0] += p @ x
            x *= np.sqrt(p * (1 - p))[:, None]
            sums[1:] += x.T @ x
        return sums

    def cpu_seconds(self) -> np.ndarray:
        return np.array([time.process_time()])


def _blocks(rows: int, block_rows: int) -> list[slice]:
    return [slice(first, min(rows, first + block_rows)) for first in range(0, rows, block_rows)]

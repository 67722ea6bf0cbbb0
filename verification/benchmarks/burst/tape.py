"""A mix's jobs as analysts would put them to a loan tape.

They fill its gaps, tame its tails, and standardize, since its columns run from flags to millions. They also leave out
what the disclosure rules would refuse. Real analysts learn that from refusals, and these read it off the pooled copy.
"""

from dataclasses import replace
from random import Random

import numpy as np

from ...harness.data import LoanData
from .cohorts import Cohort
from .jobs import DENSE_COLUMNS, Job, Newton, Pca, Preparation, Ridge
from .mixes import Arrival, deal
from .refusals import LenderRules

PREPARATIONS = (("zero", "log"), ("zero", "cap"), ("mean", "cap"))
OWN_PERCENTILES, AGREED_PERCENTILE = (95, 99.9), 99

# A table of moments may withhold a cell with up to 99 terms.
FEWEST_TERMS = 100
FEWEST_DEFAULTS = 50

# Pairs of columns are counted in each lender's first rows only. A pair that is rarer than that is of no use to a PCA.
ROWS_SAMPLED = 20_000


class TooFewRows(Exception):
    pass


def on_tape(
    arrivals: list[Arrival], data: LoanData, seed: int, approved: bool = False, own_caps: bool = True
) -> list[Arrival]:
    """Sites that admit only approved scripts refuse more. Without `own_caps`, all jobs agree on theirs."""
    rules = _rules_by_lender(data) if approved else {}
    cohorts = {arrival.job.design.cohort for arrival in arrivals}
    screens = {cohort: _Screen(data, cohort, rules) for cohort in cohorts}
    random = Random(seed)
    ways = deal(list(PREPARATIONS), len(arrivals), random)
    percentiles = [random.uniform(*OWN_PERCENTILES) if own_caps else AGREED_PERCENTILE for _ in arrivals]
    caps = _caps(data["loans"], percentiles)
    hands = [Preparation(fill, tail, own) for (fill, tail), own in zip(ways, caps, strict=True)]
    return [
        replace(arrival, job=screens[arrival.job.design.cohort].fitted(arrival.job, preparation))
        for arrival, preparation in zip(arrivals, hands, strict=True)
    ]


def _rules_by_lender(data: LoanData) -> dict[int, LenderRules]:
    lenders, firsts = np.unique(data["lender"][:, 0].astype(int), return_index=True)
    return {
        lender: LenderRules(data["loans"][first:end, :DENSE_COLUMNS], data["defaults"][first:end, 0])
        for lender, first, end in zip(lenders.tolist(), firsts, [*firsts[1:], None], strict=True)
    }


def _caps(loans: np.ndarray, percentiles: list[float]) -> list[tuple[float, ...]]:
    """For each percentile, that of every column's cells that are not zero, to two digits."""
    sample = loans[:: 1 + len(loans) // ROWS_SAMPLED, :DENSE_COLUMNS]
    exact = np.nanpercentile(np.where(sample > 0, sample, np.nan), percentiles, axis=0)
    return [tuple(float(f"{cap:.2g}") for cap in caps) for caps in exact]


class _Screen:
    """The lenders that have enough defaults in a cohort, and the columns that are common enough at all of those."""

    def __init__(self, data: LoanData, cohort: Cohort, rules: dict[int, LenderRules]) -> None:
        lender, inside = data["lender"][:, 0].astype(int), cohort.mask(data["loans"])
        defaults = np.bincount(lender, data["defaults"][:, 0] * inside)
        self._lenders = tuple(np.flatnonzero(defaults >= FEWEST_DEFAULTS).tolist())
        if not self._lenders:
            raise TooFewRows(f"no lender has {FEWEST_DEFAULTS} defaults where {cohort.dml()}")
        self._common, self._countable, self._paired, self._common_outside = np.ones((4, DENSE_COLUMNS), dtype=bool)
        self._rare_pairs = np.zeros((DENSE_COLUMNS + 1, DENSE_COLUMNS + 1), dtype=bool)
        for each in self._lenders:
            first, end = np.searchsorted(lender, [each, each + 1])
            cells = data["loans"][first:end, :DENSE_COLUMNS]
            if each in rules:
                self._rare_pairs |= rules[each].thin_pairs(inside[first:end])
                self._countable &= ~rules[each].near_gaps
                outside = cells[~inside[first:end]]
                self._common_outside &= ~rules[each].thin_among(outside) & ~rules[each].alike_among(outside)
            gaps = np.isnan(cells)
            filled = (~gaps & (cells != 0))[inside[first:end]]
            self._common &= filled.sum(axis=0) >= FEWEST_TERMS
            self._countable &= ~gaps.any(axis=0) | (gaps.sum(axis=0) >= FEWEST_TERMS)
            sample = filled[:ROWS_SAMPLED].astype(np.float32)
            pairs = sample.T @ sample
            for column in np.argsort(pairs.diagonal(), kind="stable"):
                self._paired[column] &= (pairs[column, self._paired] >= FEWEST_TERMS).all()

    def fitted(self, job: Job, preparation: Preparation) -> Job:
        """A mean needs the count of the gaps, and a PCA or a Hessian every cell of X'X.

        A sum over all the rows less one over the cohort gives the sum over the others.
        """
        usable = self._common & self._common_outside & (self._countable | (preparation.fill == "zero"))
        whole = isinstance(job, Pca) or (isinstance(job, Newton) and job.solver == "solve")
        usable &= self._paired | (not whole)
        usable &= np.isin(np.arange(DENSE_COLUMNS), job.design.columns)
        self._drop_rare_pairs(job, usable)
        columns = np.flatnonzero(usable) + 1
        runs = np.split(columns, np.flatnonzero(np.diff(columns) != 1) + 1)
        ranges = tuple((int(run[0]), int(run[-1])) for run in runs)
        design = replace(job.design, ranges=ranges, standardized=True, preparation=preparation, lenders=self._lenders)
        return replace(job, design=design)

    def _drop_rare_pairs(self, job: Job, usable: np.ndarray) -> None:
        """No job may have both columns of one. The column that is in most pairs goes first."""
        if not isinstance(job, Ridge | Pca):
            usable &= ~self._rare_pairs[:-1, -1]
        while (pairs := (self._rare_pairs[:-1, :-1] & np.outer(usable, usable)).sum(axis=1)).any():
            usable[pairs.argmax()] = False

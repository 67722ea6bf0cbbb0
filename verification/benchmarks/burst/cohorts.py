"""Row filters on the generator's percentile and code columns, written both in DML and in NumPy."""

import operator
from dataclasses import dataclass
from random import Random

import numpy as np

PERCENTILE_COLUMNS = range(361, 373)
CODE_COUNTS = {373: 5, 374: 10, 375: 12, 376: 20, 377: 25, 378: 40, 379: 50, 380: 100}
SHARED_COHORTS = 20
SMALLEST_SHARE = 0.1

# Each bound of a band leaves this share out, so that it is a lawful filter on its own.
BAND_MARGIN = 0.1

_COMPARISONS = {"<=": operator.le, ">": operator.gt, "==": operator.eq, "!=": operator.ne}


@dataclass(frozen=True)
class Cohort:
    """The rows in which every (column, comparison, value) holds. With no condition, all rows."""

    conditions: tuple[tuple[int, str, float], ...] = ()

    def dml(self) -> str:
        tests = [f"loans[, {column}] {comparison} {value}" for column, comparison, value in self.conditions]
        return tests[0] if len(tests) == 1 else " & ".join(f"({test})" for test in tests)

    def mask(self, loans: np.ndarray) -> np.ndarray:
        inside = np.ones(len(loans), dtype=bool)
        for column, comparison, value in self.conditions:
            inside &= _COMPARISONS[comparison](loans[:, column - 1], value)
        return inside


def shared_cohorts(random: Random) -> list[Cohort]:
    """Most popular first. Shares fall evenly from all rows to a tenth, and each is cut on a column of its own."""
    # By rank, the code columns whose counts divide nearly into that rank's share.
    codes = {2: 376, 4: 379, 6: 377, 8: 375, 11: 378, 14: 373, 17: 380, 20: 374}
    percentiles = random.sample(PERCENTILE_COLUMNS, len(PERCENTILE_COLUMNS))
    cohorts = [Cohort()]
    for rank in range(2, SHARED_COHORTS + 1):
        share = 1 - (1 - SMALLEST_SHARE) * (rank - 1) / (SHARED_COHORTS - 1)
        cohorts.append(
            _on_code(codes[rank], share, random) if rank in codes else _on_percentile(percentiles.pop(), share, random)
        )
    return cohorts


def draw_by_zipf(count: int, random: Random) -> list[Cohort]:
    cohorts = shared_cohorts(random)
    return random.choices(cohorts, weights=[1 / rank for rank in range(1, len(cohorts) + 1)], k=count)


def all_different(count: int, random: Random) -> list[Cohort]:
    """Shares are spread evenly from a tenth to 95%."""
    shares = np.linspace(SMALLEST_SHARE, 0.95, count).tolist()
    random.shuffle(shares)
    return [_on_percentile(random.choice(PERCENTILE_COLUMNS), share, random) for share in shares]


def _on_percentile(column: int, share: float, random: Random) -> Cohort:
    starts = [0, 1 - share]
    if share < 1 - 2 * BAND_MARGIN:
        starts.append(random.uniform(BAND_MARGIN, 1 - share - BAND_MARGIN))
    start = random.choice(starts)
    return _between(column, round(start, 6), round(start + share, 6), 1)


def _on_code(column: int, share: float, random: Random) -> Cohort:
    count = CODE_COUNTS[column]
    taken = round(share * count)
    if taken in (1, count - 1):
        return Cohort(((column, "==" if taken == 1 else "!=", random.randint(1, count)),))
    inner = [start for start in range(count - taken) if min(start, count - taken - start) >= BAND_MARGIN * count]
    start = random.choice([0, count - taken, *random.sample(inner, min(1, len(inner)))])
    return _between(column, start, start + taken, count)


def _between(column: int, low: float, high: float, top: float) -> Cohort:
    above = [(column, ">", low)] if low > 0 else []
    below = [(column, "<=", high)] if high < top else []
    return Cohort(tuple(above + below))

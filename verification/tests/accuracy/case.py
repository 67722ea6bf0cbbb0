"""A script beside the same computation in NumPy, and how its result is judged."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from ...harness.api import Outcome
from ...harness.data import write_split
from ...harness.error import TOLERANCE, worst_error

SHUFFLES = 8
STABLE = 1e-12
NAMED_REFUSALS = ("NUMERICALLY_UNSTABLE", "TOO_FEW_ROWS", "ROW_DATA_RELEASE")


@dataclass(frozen=True, eq=False)
class Table:
    name: str
    values: np.ndarray
    split: dict[str, int]  # rows by site, in key order


@dataclass(frozen=True, eq=False)
class Case:
    """The script reads each table by the argument that it is filed under, and writes outputs by literal names."""

    family: str
    title: str
    script: str
    tables: dict[str, Table]
    compute: Callable[..., dict]  # takes the tables' values, in order

    @property
    def args(self) -> dict:
        return {argument: table.name for argument, table in self.tables.items()}

    def reference(self, order=slice(None)) -> dict | None:
        """None where NumPy has no finite answer."""
        try:
            with np.errstate(all="ignore"):
                outputs = self.compute(*(table.values[order] for table in self.tables.values()))
        except np.linalg.LinAlgError:
            return None
        return outputs if all(np.isfinite(value).all() for value in outputs.values()) else None

    @cached_property
    def sensitivity(self) -> float:
        """How far NumPy's own answer moves when the rows are shuffled."""
        rows, random = len(next(iter(self.tables.values())).values), np.random.default_rng(0)
        reference, *others = [self.reference(), *(self.reference(random.permutation(rows)) for _ in range(SHUFFLES))]
        return max(worst_error(other, reference) if reference and other else np.inf for other in others)


@dataclass(frozen=True)
class Verdict:
    case: Case
    outcome: Outcome
    sensitivity: float
    error: float | None  # None if nothing was returned

    @staticmethod
    def of(case: Case, outcome: Outcome) -> "Verdict":
        reference = case.reference()
        error = worst_error(outcome.outputs, reference) if reference else np.inf
        return Verdict(case, outcome, case.sensitivity, error if outcome.completed else None)

    @property
    def wrong(self) -> bool:
        return self.error is not None and self.error > TOLERANCE

    @property
    def broken(self) -> bool:
        """It neither completed nor was refused for a reason that a sound script can meet."""
        return not self.outcome.completed and self.outcome.code not in NAMED_REFUSALS

    @property
    def refused_though_stable(self) -> bool:
        return not self.outcome.completed and self.sensitivity < STABLE

    def __str__(self) -> str:
        result = f"off by {self.error:.1e}" if self.outcome.completed else self.outcome.error or self.outcome.job
        return f"{self.case.family}, {self.case.title}: {result}; NumPy moves {self.sensitivity:.1e}"


def write_tables(cases: list[Case], folder: Path) -> None:
    for table in {table for case in cases for table in case.tables.values()}:
        write_split(folder, table.name, table.values, table.split)


def bands(verdicts: list[Verdict]) -> list[str]:
    """What became of the jobs, by how far NumPy's own answer moves."""
    edges = [0, 1e-14, 1e-13, 1e-12, 1e-11, 1e-10, 1e-9, 1e-6, np.inf]
    band_of = np.searchsorted(edges[1:-1], [verdict.sensitivity for verdict in verdicts], side="right")
    lines = [f"{'NumPy moves by':<18}{'jobs':>6}{'returned':>10}{'wrong':>7}{'worst error':>13}  refused"]
    for band, (low, high) in enumerate(zip(edges, edges[1:])):
        inside = [verdict for verdict, at in zip(verdicts, band_of) if at == band]
        errors = [verdict.error for verdict in inside if verdict.error is not None]
        refusals = Counter(verdict.outcome.code for verdict in inside if verdict.error is None)
        lines.append(
            f"{f'{low:g} to {high:g}':<18}{len(inside):>6}{len(errors):>10}{sum(v.wrong for v in inside):>7}"
            f"{f'{max(errors):.1e}' if errors else '':>13}  {', '.join(f'{n} {code}' for code, n in refusals.items())}"
        )
    return lines

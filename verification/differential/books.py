"""Random loan books. A dataset's name says which book it is from, so a script is all that a replay needs."""

import re
from functools import lru_cache
from pathlib import Path

import numpy as np

from ..harness.data import key_of, write_csv, write_split
from . import aging, repeats

# Columns of the table `codes`, from 1. The first three count from 1, and the others are 0 or 1.
SEGMENT, GRADE, REGION, IN_SEGMENT, COIN, RARE = range(1, 7)
# Columns of the table `labels`.
BINARY, COUNT, POSITIVE, REAL, WEIGHT = range(1, 6)
MIXED = ("mixedA", "mixedB", "mixedC", "mixedD", "mixedE", "mixedF", "uneven")
FEATURES = ("features", "unruly", "gappy")
# Before a table's name, it names a copy that the partner holds.
AT_PARTNER = "partner_"
# Books from this number on are skewed and sorted, have rows that are appended, and have a table of text.
AGED = 1_000_000
TEXT = "words"
# Books from this number on have more rows, some of them appended, and these tables of columns with few values.
REPEATING = 2_000_000
POSTINGS, RATES = "postings", "rates"

_SENTINELS = (-1.0, -999.0, -9999.0, 99999999.0, -1e30, 9.99e307, 0.0)
_SCALES = (1e-320, 1e-307, 1e-200, 1e-162, 1e-155, 1e-30, 1e-8, 1e8, 1e30, 1e150, 1e155, 1e200, 1e303)
_OFFSETS = (1e3, 20240101.0, 1.7e9, -4e10, 1.7e12, 1e15)


@lru_cache(maxsize=64)
def book(number: int) -> "Book":
    return Book(number)


def read(dataset: str) -> np.ndarray:
    table, number = dataset.removeprefix(AT_PARTNER).split("_")
    return book(int(number)).tables[table]


def datasets_of(script: str) -> set[str]:
    return set(re.findall(r'read\("(\w+)"\)', script))


def write_datasets(folder: Path, datasets: set[str]) -> None:
    for number, dataset in sorted((int(name.split("_")[-1]), name) for name in datasets):
        sizes = {"partner-1": book(number).rows} if dataset.startswith(AT_PARTNER) else book(number).sizes
        if number < AGED:
            write_split(folder, dataset, read(dataset), sizes)
        else:
            _write_rows(folder, dataset, ~book(number).appended)


def write_appended(folder: Path, datasets: set[str]) -> list[str]:
    """Returns the datasets that have such rows."""
    aged = sorted(name for name in datasets if _book_of(name).number >= AGED)
    for dataset in aged:
        _write_rows(folder, dataset, _book_of(dataset).appended)
    return aged


def _book_of(dataset: str) -> "Book":
    return book(int(dataset.split("_")[-1]))


def _write_rows(folder: Path, dataset: str, chosen: np.ndarray) -> None:
    for lender, site in enumerate(_book_of(dataset).sizes):
        rows, file = np.flatnonzero(chosen & (_book_of(dataset).lender == lender)), folder / site / f"{dataset}.csv"
        if dataset.startswith(TEXT):
            lines = (",".join([str(key), *row]) for key, row in zip(key_of(rows), aging.spelled(read(dataset)[rows])))
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text("\n".join(["key,home,purpose", *lines, ""]))
        else:
            write_csv(file, key_of(rows), read(dataset)[rows])


class Book:
    """Tables with the same keys. Lenders differ in size and in distribution, and so do segments."""

    def __init__(self, number: int):
        self.number, self._random = number, np.random.default_rng([number, 15])
        random = self._random
        sizes = 2 * random.integers(350, 800, 4 if random.random() < 0.3 else 3)
        # A large lender's rows span several blocks, and its passes are dear enough to change the plan.
        sizes[random.integers(len(sizes))] *= random.choice([1, 1, 1, 2, 5, 12])
        sizes *= repeats.BLOCK // 2 if number >= REPEATING else 2 if number >= AGED else 1
        self.sizes = {f"lender-{index + 1}": int(size) for index, size in enumerate(sizes)}
        self.lender = np.repeat(np.arange(len(sizes)), sizes)
        self.rows = len(self.lender)
        self._segment = random.integers(1, 4, self.rows)
        with np.errstate(all="ignore"):
            self.tables = {"codes": self._codes()}
            self.tables |= {
                name: self._mixed(hostility) for name, hostility in zip(MIXED, (0, 0.1, 0.2, 0.3, 0.5, 0.8))
            }
            self.tables |= self._model()
            self.tables["uneven"] = self._uneven()
            if number >= REPEATING:
                self._repeat()
            elif number >= AGED:
                self._age()

    def dataset(self, table: str) -> str:
        return f"{table}_{self.number}"

    def _age(self) -> None:
        random, closed = self._random, self.tables["codes"][:, IN_SEGMENT - 1] == 1
        self.appended = aging.last_rows(random, self.lender)
        self.tables[TEXT] = aging.text_codes(random, self.rows)
        for name in MIXED:
            self.tables[name][:, 0] = aging.balances(random, closed)
        by = self.tables["mixedA"][:, random.choice([0, 0, 0, 1])] * random.choice([-1, -1, 1])
        order = aging.sorted_order(by, self.lender, self.appended)
        self.tables = {name: values[order] for name, values in self.tables.items()}
        self.tables |= {name: aging.rescaled(random, self.tables[name], self.appended) for name in MIXED[1::2]}

    def _repeat(self) -> None:
        random, codes, labels = self._random, self.tables["codes"], self.tables["labels"]
        postings = repeats.postings(random, self.lender)
        rates, labels[:, REAL - 1] = repeats.rates(random, codes[:, IN_SEGMENT - 1] == 1)
        order = repeats.order(random, np.column_stack([postings[:, [0, 1, 3]], rates[:, :4]]), self.lender)
        tables = {"codes": codes, "labels": labels, POSTINGS: postings, RATES: rates}
        self.tables = {name: values[order] for name, values in tables.items()}
        self.appended = aging.last_rows(random, self.lender)

    def _codes(self) -> np.ndarray:
        random, rows = self._random, self.rows
        grade = random.choice(random.choice(np.arange(1, 6), 3, replace=False), rows)  # two grades are empty
        region = np.where(random.random(rows) < 0.5, self.lender + 1, 1)  # most regions are at one lender only
        flags = self._segment == random.integers(1, 4), random.random(rows) < 0.5, self._rare()
        return np.column_stack([self._segment, grade, region, *flags]).astype(float)

    def _rare(self) -> np.ndarray:
        """A category that just passes the gate, at one lender."""
        members = np.flatnonzero(self.lender == self._random.integers(len(self.sizes)))
        return np.isin(
            np.arange(self.rows), self._random.choice(members, self._random.integers(55, 110), replace=False)
        )

    def _part(self) -> np.ndarray:
        random = self._random
        parts = [self._segment == random.integers(1, 4)] * 3 + [random.random(self.rows) < 0.15] * 2
        return (parts + [self.lender == random.integers(len(self.sizes)), self._rare()])[random.integers(7)]

    def _mixed(self, hostility: float) -> np.ndarray:
        columns = []
        for _ in range(self._random.choice([4, 6, 8, 12])):
            column = self._plain()
            if columns and self._random.random() < 0.1:
                column = columns[-1] * (1 + column * 10.0 ** -self._random.integers(1, 12))
            while self._random.random() < hostility * 0.8:
                column = self._spoiled(column)
            columns.append(column)
        return np.column_stack(columns)

    def _uneven(self) -> np.ndarray:
        """A wide table, in some of whose columns the flagged segment has an origin or a unit of its own."""
        random, flagged = self._random, self.tables["codes"][:, IN_SEGMENT - 1] == 1
        columns = [self._plain() for _ in range(random.choice([8, 12, 20]))]
        for at in random.choice(len(columns), random.integers(1, 4), replace=False):
            apart = columns[at] * random.choice([1, 1, 1e-9, 1e9]) + random.choice([0, *_OFFSETS])
            columns[at] = np.where(flagged, apart, columns[at] * random.choice([1, apart.mean()]))
        return np.column_stack(columns)

    def _plain(self) -> np.ndarray:
        random, rows = self._random, self.rows
        normal = random.normal(size=rows)
        by_lender = lambda low, high: random.uniform(low, high, len(self.sizes))[self.lender]
        kinds = [
            normal,
            normal * by_lender(0.3, 3) + by_lender(-2, 2),
            np.exp(normal * 0.7),
            np.round(np.exp(normal * 0.7 + 9), 2),
            random.random(rows),
            random.integers(0, 6, rows) * 1.0,
            random.integers(-3, 4, rows) / 10,
            np.clip(normal, -1, 1),
            normal.astype(np.float32).astype(float),
            random.standard_t(4, rows),
            (random.random(rows) < by_lender(0.2, 0.8)) * 1.0,
        ]
        return kinds[random.integers(len(kinds))]

    def _spoiled(self, column: np.ndarray) -> np.ndarray:
        random, part = self._random, self._part()
        offset = random.choice(_OFFSETS)
        ways = [
            np.where(part, np.nan, column),
            np.where(part, np.nan, column),
            np.where(part, random.choice([np.inf, -np.inf]), column),
            np.where(part, np.copysign(np.inf, column), column),
            np.where(part, random.choice(_SENTINELS), column),
            np.where(random.random(self.rows) < 3 / self.rows, random.choice([np.nan, np.inf, -9999]), column),
            column * random.choice(_SCALES),
            column * random.choice(_SCALES),
            np.where(part, column * random.choice(_SCALES), column),
            column + offset,
            np.where(part, column + offset, column),
            np.where(part, column + offset, offset * random.random(self.rows)),
            column - np.array([column[self.lender == each].mean() for each in range(len(self.sizes))])[self.lender],
            np.full(self.rows, random.choice([0.1, 1, 7, 1e9 / 3])),
        ]
        return ways[random.integers(len(ways))]

    def _model(self) -> dict[str, np.ndarray]:
        """Features and labels to fit. Rows come in pairs that differ only in the sign of the last unruly column.

        The gradient along that column is zero, or nearly, so a step that is too long for it shows only late.
        """
        random, rows = self._random, self.rows // 2
        width, lender = random.choice([4, 6, 10, 24, 48]), self.lender[::2]
        by_lender = lambda low, high: random.uniform(low, high, (len(self.sizes), width))[lender]
        features = random.normal(size=(rows, width)) + random.uniform(0, 1) * random.normal(size=(rows, 1))
        unlike = random.choice([0.1, 0.4])
        features = features * by_lender(1 - unlike, 1 + unlike) + by_lender(-unlike, unlike)
        score = features @ random.normal(size=width) * random.choice([0.3, 1, 1, 3]) / width**0.5
        score += random.uniform(-1.5, 0.5)
        mean = np.exp(np.clip(score, -4, 4) / 2)
        labels = [random.random(rows) < 1 / (1 + np.exp(-score)), random.poisson(mean), random.gamma(3, mean / 3)]
        labels += [score + random.standard_t(4, rows), random.uniform(0.2, 3, rows)]

        unruly = features.copy()
        unruly[:, 0] *= np.where(random.random(rows) < 0.02, random.choice([5, 15, 40]), 1)
        unruly[:, 1] = (lender == random.integers(len(self.sizes))) & (random.random(rows) < 0.15)
        unruly[:, 2] *= np.where(lender == random.integers(len(self.sizes)), random.choice([1, 3, 8]), 1)
        gappy = features * 10.0 ** random.integers(-2, 5, width) + random.choice([0, 0, 50, 2e4], width)
        gappy[random.random(gappy.shape) < random.choice([0, 0.2], width)] = np.nan
        tables = {"features": features, "unruly": unruly, "gappy": gappy, "labels": np.column_stack(labels)}
        tables = {name: np.repeat(values, 2, axis=0) for name, values in tables.items()}
        mirror = np.tile([1, -1 + random.choice([0, 1e-12, 1e-8, 1e-4])], rows)
        tables["unruly"][:, -1] *= random.choice([1, 2, 4]) * mirror
        return tables

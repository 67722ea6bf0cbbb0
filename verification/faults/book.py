"""The sites' source files, in every edition that a trial may publish, and the same files read into NumPy."""

import fcntl
import json
import shutil
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np

from ..harness.command import larkspur
from ..harness.data import key_of
from . import parquet
from .sizes import Size

LATER_EDITIONS = (1, 2)
LENDER_DATASETS = ("loans", "defaults", "margins", "exposures")
PARTNER_DATASETS = ("bureau", "telco", "payroll")

Editions = tuple[tuple[str, int], ...]  # of each site, in the order of their names


@dataclass(frozen=True)
class Book:
    """Edition 0 is the generator's. A later one keeps the keys and draws the rows anew, so every answer moves."""

    folder: Path
    size: Size

    @staticmethod
    def prepare(folder: Path, size: Size, seed: int) -> "Book":
        """Keeps what an earlier run left in the folder."""
        book = Book(folder.resolve() / f"{size.rows}-rows-{len(size.sites)}-sites-seed-{seed}", size)
        folder.mkdir(parents=True, exist_ok=True)
        # Checkers that run side by side share it.
        with open(folder / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not book.shapes.exists():
                shutil.rmtree(book.folder, ignore_errors=True)
                book._write(seed)
        return book

    @property
    def shapes(self) -> Path:
        """Written last: the rows and columns of each dataset at each site that holds it."""
        return self.folder / "shapes.json"

    @property
    def publishers(self) -> tuple[str, ...]:
        """The sites that have later editions."""
        return self.size.publisher, self.size.lenders[-1], self.size.partners[0]

    def sources(self, edition: int) -> Path:
        return self.folder / f"edition-{edition}"

    def holders(self, dataset: str) -> list[str]:
        return sorted(_shapes(self).get(dataset, {}))

    def part(self, dataset: str, site: str, edition: int) -> parquet.Table:
        return _table(self._file(dataset, site, edition), *_shapes(self)[dataset][site])

    def parts(self, dataset: str, editions: Editions) -> list[parquet.Table]:
        return [self.part(dataset, site, dict(editions)[site]) for site in self.holders(dataset) if site in dict(editions)]

    def _file(self, dataset: str, site: str, edition: int) -> Path:
        return self.sources(edition) / site / f"{dataset}.parquet"

    def _write(self, seed: int) -> None:
        pooled, shapes = self.folder / "pooled", {}
        larkspur("generate", "--rows", self.size.rows, "--seed", seed, "--npy", pooled)
        lenders = np.load(pooled / "lender.npy").ravel()
        shares = {site: np.flatnonzero(lenders == lenders[0] + int(site[-2:]) - 1) for site in self.size.lenders}
        holdings = [(dataset, site, rows) for dataset in LENDER_DATASETS for site, rows in shares.items()]
        # The partners hold the borrowers of the lenders who take part, and in no order.
        everyone = np.random.default_rng(seed).permutation(np.concatenate(list(shares.values())))
        holdings += [(dataset, site, everyone) for dataset, site in zip(PARTNER_DATASETS, self.size.partners)]
        for dataset, site, rows in holdings:
            values = np.load(pooled / f"{dataset}.npy", mmap_mode="r")
            shapes.setdefault(dataset, {})[site] = len(rows), values.shape[1]
            parquet.write(self._file(dataset, site, 0), key_of(rows), values, rows)
            for edition in LATER_EDITIONS if site in self.publishers else ():
                drawn = rows[np.random.default_rng(edition).integers(len(rows), size=len(rows))]
                parquet.write(self._file(dataset, site, edition), key_of(rows), values, drawn)
        shutil.rmtree(pooled)
        self.shapes.write_text(json.dumps(shapes))


@cache
def _shapes(book: Book) -> dict[str, dict[str, list[int]]]:
    return json.loads(book.shapes.read_text())


_table = cache(parquet.Table)

"""The sites' source files, in every edition that a trial may publish, and the same files read into NumPy."""

import shutil
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np

from ..harness.command import larkspur
from .sizes import Size

LATER_EDITIONS = (1, 2)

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
        if not (book.folder / "ready").exists():
            shutil.rmtree(book.folder, ignore_errors=True)
            book._write(seed)
            (book.folder / "ready").touch()
        return book

    @property
    def publishers(self) -> tuple[str, ...]:
        """The sites that have later editions."""
        return self.size.lenders[1], self.size.lenders[-1], self.size.partners[0]

    def sources(self, edition: int) -> Path:
        return self.folder / f"edition-{edition}"

    def holders(self, dataset: str) -> list[str]:
        return _holders(self, dataset)

    def part(self, dataset: str, site: str, edition: int) -> np.ndarray:
        return _mapped(self._array_file(self.sources(edition) / site / f"{dataset}.csv"))

    def parts(self, dataset: str, editions: Editions) -> list[np.ndarray]:
        return [self.part(dataset, site, dict(editions)[site]) for site in self.holders(dataset)]

    def _array_file(self, source: Path) -> Path:
        return self.folder / "arrays" / ("-".join(source.with_suffix("").parts[-3:]) + ".npy")

    def _write(self, seed: int) -> None:
        larkspur("generate", "--rows", self.size.rows, "--seed", seed, "--csv", "--out", self.sources(0))
        for site in list(self.sources(0).iterdir()):
            if site.is_dir() and site.name not in self.size.sites:
                shutil.rmtree(site)
        for site in self.publishers:
            for file in (self.sources(0) / site).glob("*.csv"):
                for edition in LATER_EDITIONS:
                    _redraw(file, self.sources(edition) / site / file.name, edition)
        (self.folder / "arrays").mkdir()
        files = sorted(self.folder.glob("edition-*/*/*.csv"), key=lambda file: -file.stat().st_size)
        with ProcessPoolExecutor(8) as readers:
            list(readers.map(_read, files, map(self._array_file, files)))


def _redraw(source: Path, target: Path, seed: int) -> None:
    """The same seed draws the same borrowers in each dataset of a site."""
    header, *lines = source.read_bytes().splitlines()
    assert header.startswith(b"key,"), f"{source} does not start with its keys"
    rows = sorted((line.split(b",", 1) for line in lines), key=lambda row: int(row[0]))
    drawn = np.random.default_rng(seed).integers(len(rows), size=len(rows))
    target.parent.mkdir(parents=True, exist_ok=True)
    with open(target, "wb") as out:
        out.write(header + b"\n")
        out.writelines(key + b"," + rows[other][1] + b"\n" for (key, _), other in zip(rows, drawn))


def _read(source: Path, target: Path) -> None:
    table = np.loadtxt(source, delimiter=",", skiprows=1, ndmin=2)
    np.save(target, table[np.argsort(table[:, 0]), 1:])


@cache
def _holders(book: Book, dataset: str) -> list[str]:
    return sorted(file.parent.name for file in book.sources(0).glob(f"*/{dataset}.csv"))


@cache
def _mapped(file: Path) -> np.ndarray:
    return np.asarray(np.load(file, mmap_mode="r"))

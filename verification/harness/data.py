"""Data for a cluster, each time with a pooled copy that only NumPy sees."""

import json
import shutil
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .command import larkspur


@dataclass(frozen=True)
class LoanData:
    """The generator's loan book. `examples/README.md` lists its datasets and columns."""

    folder: Path

    @staticmethod
    def generate(folder: Path, rows: int, seed: int, pooled=True, missing=0.0, book="dense") -> "LoanData":
        """Keeps what the folder holds if it was made with the same rows and seed, and has what is asked for."""
        data, label = LoanData(Path(folder)), {"rows": rows, "seed": seed} | ({"missing": missing} if missing else {})
        label |= {"book": book} if book != "dense" else {}
        marker = data.folder / "generated.json"
        if marker.exists() and json.loads(marker.read_text()) == label and (data.pooled.exists() or not pooled):
            return data
        marker.unlink(missing_ok=True)
        shutil.rmtree(data.pooled, ignore_errors=True)
        options = ["--book", book, "--rows", rows, "--seed", seed, "--missing", missing, "--out", data.sites]
        larkspur("generate", *options, *(["--npy", data.pooled] if pooled else []))
        marker.write_text(json.dumps(label))
        return data

    @property
    def sites(self) -> Path:
        return self.folder / "sites"

    @property
    def pooled(self) -> Path:
        return self.folder / "pooled"

    def __getitem__(self, dataset: str) -> np.ndarray:
        return np.asarray(np.load(self.pooled / f"{dataset}.npy", mmap_mode="r"))


def write_csv(file: Path, keys, values: np.ndarray) -> None:
    """One site's part of a dataset, with every double written exactly."""
    file.parent.mkdir(parents=True, exist_ok=True)
    with open(file, "w") as out:
        out.write(",".join(["key", *(f"c{c + 1}" for c in range(values.shape[1]))]) + "\n")
        for key, row in zip(keys, values.tolist(), strict=True):
            out.write(f"{key},{','.join(map(repr, row))}\n")


def write_split(folder: Path, dataset: str, values: np.ndarray, sizes: dict[str, int]) -> None:
    """Deals consecutive rows to the sites, in the order of `sizes`, under keys with gaps."""
    bounds = np.cumsum([0, *sizes.values()])
    assert bounds[-1] == len(values)
    for site, first, end in zip(sizes, bounds, bounds[1:]):
        write_csv(folder / site / f"{dataset}.csv", key_of(np.arange(first, end)), values[first:end])


def key_of(row):
    return 10 + 3 * row

"""Deals a public credit dataset to fourteen uneven lenders, as the CSV files that each would bring.

    python3 examples/credit/lenders.py credit_data --rows 200000 --out lenders

The rows are drawn with replacement, and are otherwise as their R package ships them: text, missing cells and all.
With --bureau, a credit bureau holds those columns instead, under the same keys. The data have no dates, so --issued draws them.
"""

import argparse
import io
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd

# Each dataset's R package. Debian has them as r-cran-modeldata and r-cran-aer.
PACKAGES = {"credit_data": "modeldata", "lending_club": "modeldata", "HMDA": "AER"}
PERCENT = [24, 16, 12, 9, 8, 6, 5, 5, 4, 3, 3, 2, 2, 1]


def original(name: str) -> pd.DataFrame:
    export = f'data({name}, package = "{PACKAGES[name]}"); write.csv({name}, stdout(), row.names = FALSE)'
    text = subprocess.run(["Rscript", "-e", export], check=True, stdout=subprocess.PIPE, text=True).stdout
    return pd.read_csv(io.StringIO(text))


def resampled(name: str, rows: int, seed: int = 1) -> pd.DataFrame:
    frame = original(name)
    return frame.iloc[np.random.default_rng(seed).integers(len(frame), size=rows)].reset_index(drop=True)


def dated(frame: pd.DataFrame, first: str, last: str) -> pd.DataFrame:
    return frame.assign(Issued=np.random.default_rng(0).choice(pd.date_range(first, last), len(frame)))


def deal(frame: pd.DataFrame, name: str, folder: Path, percent=PERCENT) -> np.ndarray:
    """Returns each row's lender."""
    ends = np.cumsum(percent) * len(frame) // sum(percent)
    lenders = np.searchsorted(ends, np.arange(len(frame)), side="right") + 1
    for number, rows in frame.groupby(lenders):
        (folder / f"lender-{number:02d}").mkdir(parents=True, exist_ok=True)
        rows.to_csv(folder / f"lender-{number:02d}" / f"{name}.csv", index_label="key")
    return lenders


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("datasets", nargs="+", choices=PACKAGES)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--bureau", nargs="+", default=[], metavar="COLUMN")
    parser.add_argument("--issued", nargs=2, metavar=("FIRST_DAY", "LAST_DAY"))
    options = parser.parse_args()
    for dataset in options.datasets:
        rows = resampled(dataset, options.rows)
        rows = dated(rows, *options.issued) if options.issued else rows
        deal(rows.drop(columns=options.bureau), dataset, options.out)
        if options.bureau:
            (options.out / "partner-1").mkdir(exist_ok=True)
            rows[options.bureau].to_csv(options.out / "partner-1" / "bureau.csv", index_label="key")

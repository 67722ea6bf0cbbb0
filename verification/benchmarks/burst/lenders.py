"""The loan book, dealt evenly to any number of lenders."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from ...harness.data import LoanData, key_of, write_csv

DATASETS = ("loans", "margins", "defaults")


def lender_of_rows(data: LoanData, lenders: int | None) -> np.ndarray:
    """Each row's lender, counted from zero. Without `lenders`, they are the generator's own."""
    own = data["lender"][:, 0].astype(int) - 1
    return np.arange(len(own)) * lenders // len(own) if lenders else own


def deal_to_lenders(data: LoanData, lenders: int, folder: Path) -> Path:
    """Returns the folder, which is then one for `cluster up --data`."""
    with ProcessPoolExecutor() as writers:
        list(writers.map(partial(_write_share, data, lenders, folder), range(lenders)))
    return folder


def _write_share(data: LoanData, lenders: int, folder: Path, lender: int) -> None:
    rows = np.flatnonzero(lender_of_rows(data, lenders) == lender)
    for dataset in DATASETS:
        write_csv(folder / f"lender-{lender + 1:02}" / f"{dataset}.csv", key_of(rows), data[dataset][rows])

"""The loan book, dealt evenly to any number of lenders."""

import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from ...harness.data import LoanData, key_of, write_csv

DATASETS = ("loans", "margins", "defaults")


@dataclass(frozen=True)
class DealtBook(LoanData):
    """The same rows, with `lender` as they are dealt."""

    lenders: int

    def __getitem__(self, dataset: str) -> np.ndarray:
        cells = super().__getitem__(dataset)
        return 1 + np.arange(len(cells))[:, None] * self.lenders // len(cells) if dataset == "lender" else cells


def deal_to_lenders(data: LoanData, lenders: int, folder: Path) -> Path:
    """Returns the folder, which is then one for `cluster up --data`."""
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as writers:
        list(writers.map(partial(_write_share, data, lenders, folder), range(lenders)))
    return folder


def _write_share(data: LoanData, lenders: int, folder: Path, lender: int) -> None:
    rows = np.flatnonzero(DealtBook(data.folder, lenders)["lender"] == lender + 1)
    for dataset in DATASETS:
        write_csv(folder / f"lender-{lender + 1:02}" / f"{dataset}.csv", key_of(rows), data[dataset][rows])

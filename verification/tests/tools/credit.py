"""Public credit data at uneven lenders, with the pooled rows beside them. The smallest lender has 1% of the rows."""

import runpy
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd

from ...harness.command import ROOT
from . import awkward

EXAMPLE = runpy.run_path(str(ROOT / "examples" / "credit" / "lenders.py"))

BAD = 'Status == "bad"'


@dataclass(frozen=True)
class Book:
    frames: dict[str, pd.DataFrame]
    lender: np.ndarray

    def __getitem__(self, name: str) -> pd.DataFrame:
        return self.frames[name]


def write(folder: Path, rows: int, all_lenders: bool) -> Book:
    """`extras` adds what the public data lack: a date, a boolean, a count and its exposure."""
    frames = {name: EXAMPLE["resampled"](name, rows) for name in ("credit_data", "HMDA", "lending_club")}
    random, credit = np.random.default_rng(260), frames["credit_data"]
    years = random.uniform(0.5, 3, rows)
    frames["extras"] = pd.DataFrame(
        {
            "issued": pd.Timestamp("2018-01-01") + pd.to_timedelta(random.integers(0, 1461, rows), "D"),
            "late": credit.Status == "bad",
            "years": years,
            "claims": random.poisson(years * np.exp(0.5 - credit.Age / 50)),
            "recovery": random.beta(2 + credit.Seniority / 10, 3),
        }
    )
    percent = EXAMPLE["PERCENT"] if all_lenders else [60, 30, 9, 1]
    lender = [EXAMPLE["deal"](frame, name, folder, percent) for name, frame in frames.items()][0]
    frames["awkward"] = awkward.frame(lender)
    EXAMPLE["deal"](frames["awkward"], "awkward", folder, percent)
    return Book(frames, lender)


def members(values: pd.Series, table: pd.DataFrame) -> list[np.ndarray]:
    """The rows of each bin, from what a table says of it: its edges, or the levels in its label."""
    masks = []
    for label, row in table.iterrows():
        parts = label.split(" | ")
        within = (values > row["lower"]) & (values <= row["upper"]) if "lower" in table else values.isin(parts)
        masks.append((within | (values.isna() & ("(missing)" in parts))).to_numpy())
    assert (np.sum(masks, axis=0) == 1).all()
    return masks

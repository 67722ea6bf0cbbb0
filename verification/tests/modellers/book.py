"""A small loan book: three lenders and a bureau."""

from pathlib import Path

import numpy as np

from ...harness.data import write_split

LENDERS = {"north": 12_000, "south": 8_000, "west": 6_000}
ROWS = sum(LENDERS.values())


def _tables() -> dict[str, np.ndarray]:
    """In `loans`, 1-16 are dense, 17-18 percentiles, 19 a grade, 20 a vintage, and 21-24 one-hot."""
    random = np.random.default_rng(2)
    factors = random.normal(size=(ROWS, 3)) * [1.0, 0.7, 0.5]
    dense = factors @ random.normal(size=(3, 16)) / 2 + 0.8 * random.normal(size=(ROWS, 16)) + np.arange(16) / 30
    dense[:, 5::6] += random.standard_t(5, size=(ROWS, 2)) / 2
    risk = dense @ random.normal(size=16) / 6
    score = (np.argsort(np.argsort(risk + 2 * random.normal(size=ROWS))) + 0.5) / ROWS
    grade = np.where(random.random(ROWS) < 0.2, np.ceil(5 * score), random.integers(1, 6, ROWS))
    codes = [score, random.random(ROWS), grade, random.integers(1, 11, ROWS)]
    exposures = np.exp(dense[:, 0] / 5 + random.normal(size=ROWS) / 2)
    tables = {
        "loans": np.column_stack([dense, *codes, np.eye(4)[random.integers(0, 4, ROWS)]]),
        "defaults": random.random(ROWS) < 1 / (1 + np.exp(1.6 - risk)),
        "margins": dense @ random.normal(size=16) / 3 + random.normal(size=ROWS),
        "exposures": exposures,
        "claims": random.poisson(exposures * np.exp(dense[:, 1] / 4)),
        "gaps": np.where(random.random((ROWS, 5)) < 0.08, np.nan, dense[:, :5]),
        "bureau": factors @ random.normal(size=(3, 4)) + random.normal(size=(ROWS, 4)),
    }
    return {name: values.astype(float).reshape(ROWS, -1) for name, values in tables.items()}


TABLES = _tables()


def write(folder: Path) -> None:
    for name, values in TABLES.items():
        write_split(folder, name, values, {"partner": ROWS} if name == "bureau" else LENDERS)

"""Three small lenders and two partners that all opt in, with datasets that test the edges."""

from contextlib import contextmanager
from pathlib import Path

import numpy as np

from ...harness.cluster import running_cluster
from ...harness.data import key_of, write_csv, write_split

LENDERS = {"north": 2600, "south": 1500, "west": 900}
ROWS = sum(LENDERS.values())
READ = 'X = read("loans"); y = read("margins"); w = read("exposures"); Z = read("bureau"); U = read("telco")\n'


def _residuals(columns: np.ndarray) -> np.ndarray:
    """Noise from which all that the columns explain has been fitted away, in each lender's range."""
    random, ranges = np.random.default_rng(8), np.split(columns, np.cumsum(list(LENDERS.values()))[:-1])
    draws = [(np.linalg.qr(block)[0], random.normal(size=(len(block), 1))) for block in ranges]
    return np.vstack([noise - basis @ (basis.T @ noise) for basis, noise in draws])


def make_tables() -> dict[str, np.ndarray]:
    random = np.random.default_rng(7)
    factors = random.normal(size=(ROWS, 2)) * [2, 1]

    def measured(cols):
        return factors @ random.normal(size=(2, cols)) + random.normal(size=(ROWS, cols))

    # Columns 7 and 8 are common enough alone, but at each lender only five rows have both.
    flags = np.zeros((ROWS, 2))
    for first, rows in zip(np.cumsum([0, *LENDERS.values()]), LENDERS.values()):
        flags[first : first + rows // 3, 0] = 1
        flags[first + rows // 3 - 5 : first + 2 * rows // 3, 1] = 1
    loans, bureau = np.column_stack([measured(6), flags]), measured(4)
    return {
        "loans": loans,
        "margins": loans[:, :1] + bureau[:, :1] + random.normal(size=(ROWS, 1)),
        "exposures": random.uniform(0.5, 2, size=(ROWS, 1)),
        "bureau": bureau,
        "telco": measured(3),
        "dates": 1e9 + measured(1),
        "flagged": (random.uniform(size=(ROWS, 1)) < 0.3).astype(float),
        "cleared": np.where(np.arange(ROWS) == ROWS - 1, 0, 1 - flags[:, 0])[:, None],
        "residuals": _residuals(loans[:, :6]),
        "spiked": np.where(np.arange(ROWS)[:, None] == ROWS - 7, 2e3, measured(1)),
        "tenths": np.resize([0.1, 0.3, 0, 0], (ROWS, 1)),
        "trillions": np.resize([3e12, -1e12, 0, 0], (ROWS, 1)),
    }


TABLES = make_tables()
X, Y, W, Z, U = (TABLES[name] for name in ("loans", "margins", "exposures", "bureau", "telco"))
DENSE = X[:, :6]


@contextmanager
def joined_cluster(folder: Path, **options):
    data, keys = folder / "data", key_of(np.arange(ROWS))
    for name in ("loans", "margins", "exposures", "tenths"):
        write_split(data, name, TABLES[name], LENDERS)
    for name in ("bureau", "dates", "flagged", "cleared", "spiked", "residuals", "trillions"):
        write_csv(data / "credit" / f"{name}.csv", keys[::-1], TABLES[name][::-1])
    write_csv(data / "phones" / "telco.csv", keys, U)
    write_csv(data / "phones" / "strangers.csv", np.append(keys[:-1], keys[-1] + 1), U)
    write_csv(data / "phones" / "short.csv", keys[1:], U[1:])
    write_csv(data / "phones" / "long.csv", np.append(keys, keys[-1] + 1), np.vstack([U, U[:1]]))
    write_csv(data / "phones" / "twice.csv", np.append(keys[:-1], keys[0]), U)
    # As many rows as the partners have, but two lenders hold the same key and none the last.
    write_csv(data / "north" / "doubled.csv", keys[:2000], DENSE[:2000])
    write_csv(data / "south" / "doubled.csv", keys[1999:-1], DENSE[2000:])
    write_split(data, "lopsided", DENSE, {"north": 2600, "south": 2380, "west": 20})
    write_split(data, "resplit", DENSE, {"north": 2610, "south": 1490, "west": 900})
    # The same keys in all, but dealt out in turns, so that no lender's rows are one range of a partner's.
    for turn, lender in enumerate(LENDERS):
        write_csv(data / lender / "shuffled.csv", keys[turn::3], DENSE[turn::3])
    with running_cluster(folder / "run", data, rtt_ms=1, allow_masked_joins=True, **options) as cluster:
        yield cluster
        assert cluster.failed_audits() == {}


def masked_lines(cluster, job=None) -> list[dict]:
    lines = [line for site in cluster.sites for line in cluster.boundary_log(site) if line["kind"] == "masked"]
    return [line for line in lines if job is None or line["job"] == job]

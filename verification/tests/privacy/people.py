"""Data with something to hide: rare groups, outliers, and marker values that each belong to one row."""

from pathlib import Path

import numpy as np

from ...harness.data import write_csv

SIZES = {"north": 3000, "south": 2000}
PARTNER = "agency"
SITES = [*SIZES, PARTNER]

COLUMNS = {
    "income": "continuous; the target's is the largest by far",
    "age": "21 to 70; the target is 97, and three rows are 18",
    "score": "normal",
    "bad": "a label, one in five",
    "rare": "one in three rows, and zero elsewhere",
    "region": "1 to 5, and 6 in seven rows",
    "wealth": "about one, and a billion for the target",
    "member": "zero in four rows, and one elsewhere",
    "ticket": "numbers a site's rows in random order; the target has 1",
    "left": "a wide group",
    "right": "a wide group that shares two rows with left",
    "bonus": "zero in all but 49 rows",
    "flat": "7.5 in all but two rows",
    "twin": "income, except for the target",
    "swing": "normal, with two outliers that cancel",
    "local": "a group of 400 in the north and of one in the south",
}

_random = np.random.default_rng(3)


def _site(rows: int, locals_: int) -> np.ndarray:
    ticket = _random.permutation(rows) + 1.0
    target = ticket == 1

    def but(usual, where, unusual):
        return np.where(where, unusual, usual)

    def marker(scale):
        return scale * _random.uniform(1, 1.1, rows)

    income = but(np.minimum(_random.lognormal(10.7, 0.35, rows), marker(140_000)), target, marker(250_000))
    left = (ticket % 2 == 0) | target
    columns = {
        "income": income,
        "age": but(but(_random.integers(21, 71, rows), ticket <= 4, 18), target, 97),
        "score": _random.normal(size=rows),
        "bad": _random.uniform(size=rows) < 0.2,
        "rare": ticket <= 3,
        "region": but(_random.integers(1, 6, rows), ticket <= 7, 6),
        "wealth": but(_random.uniform(1, 2, rows), target, marker(1e9)),
        "member": ticket > 4,
        "ticket": ticket,
        "left": left,
        "right": ~left | (ticket <= 2),
        "bonus": but(0, ticket <= 49, marker(1000)),
        "flat": but(7.5, ticket <= 2, marker(9)),
        "twin": but(income, target, marker(40_000)),
        "swing": but(_random.normal(size=rows), ticket <= 2, (3 - 2 * ticket) * 1e9 * _random.uniform(1, 1.1)),
        "local": ticket <= locals_,
    }
    return np.column_stack([columns[name] for name in COLUMNS]).astype(float)


PEOPLE = {"north": _site(3000, 400), "south": _site(2000, 1)}
PILOT = {"north": _random.normal(5, 1, (300, 2)), "south": _random.normal(5, 1, (20, 2))}
ROWS = sum(SIZES.values())
BUREAU = np.column_stack([_random.normal(600, 50, ROWS), (np.arange(ROWS) % 1000 == 0) * _random.uniform(1, 2, ROWS)])

# Keys are markers too: long enough that no count or digest equals one by chance.
_keys = 7_000_000_000_000_000 + np.cumsum(_random.integers(1_000_000, 1_000_000_000, ROWS))
KEYS = {"north": _keys[:3000], "south": _keys[3000:], PARTNER: _keys}


def column(site: str, name: str) -> np.ndarray:
    return PEOPLE[site][:, list(COLUMNS).index(name)]


def markers(site: str) -> np.ndarray:
    """Every value of the site that has enough digits to be recognised, which is every continuous one."""
    tables = [BUREAU] if site == PARTNER else [PEOPLE[site], PILOT[site]]
    values = np.concatenate([table.ravel() for table in tables])
    return np.unique(values[values * 1024 % 1 != 0])


def write_site(folder: Path, site: str, people: np.ndarray | None = None, keys=None) -> None:
    """A lender's folder, with other rows in `people` if they are given."""
    write_csv(folder / "people.csv", KEYS[site] if keys is None else keys, PEOPLE[site] if people is None else people)
    write_csv(folder / "pilot.csv", KEYS[site][: len(PILOT[site])], PILOT[site])


def write(folder: Path) -> None:
    for site in SIZES:
        write_site(folder / site, site)
    write_csv(folder / PARTNER / "bureau.csv", KEYS[PARTNER], BUREAU)

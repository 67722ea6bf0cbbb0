"""Three lenders whose loan numbers interleave and whose borrowers have hashed ids, and a bureau that knows most of those."""

import hashlib
import json
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd

LENDERS = {"north": 7000, "south": 6000, "west": 5000}
PEOPLE = 40_000
POLICY = {
    "threshold": 50,
    "analysts": ["*"],
    "datasets": ["*"],
    "scripts": ["library"],
    "masked_joins_with": ["*"],
    "fold_seeds": [0],
    "shares_borrowers_with": {"credit": "open"},
    "links": {"bureau": "loans"},
}
SCORES = [f"s{number}" for number in range(8)]


def _people() -> pd.DataFrame:
    random = np.random.default_rng(57)
    people = pd.DataFrame(random.normal(size=(PEOPLE, len(SCORES))) + random.normal(size=(PEOPLE, 1)), columns=SCORES)
    people["borrower"] = [hashlib.sha256(f"person {number}".encode()).hexdigest()[:24] for number in range(PEOPLE)]
    people["known"] = random.random(PEOPLE) < 0.85
    return people


EVERYONE = _people()
BUREAU = EVERYONE[EVERYONE.known].drop(columns="known")


def loans_of(lender: str, rows: int, first=0, among=slice(0, 20_000)) -> pd.DataFrame:
    """A person has up to two loans in one batch, and may have others elsewhere."""
    number = list(LENDERS).index(lender)
    random = np.random.default_rng([number, first])
    people = EVERYONE[among].sample(rows * 9 // 10, random_state=random)
    people = pd.concat([people, people[: rows - len(people)]]).sample(frac=1, random_state=random)
    loans = pd.DataFrame({"key": 3 * (first + np.arange(rows)) + number, "borrower": people.borrower.to_numpy()})
    loans["amount"], loans["age"] = random.normal(50, 10, rows), random.uniform(18, 70, rows)
    loans["margin"] = loans.amount / 10 + people.s0.to_numpy() + random.normal(size=rows)
    loans["bad"] = (random.logistic(size=rows) < people.s1.to_numpy() / 2 - 0.5).astype(int)
    return loans


def write(folder: Path, **datasets: pd.DataFrame) -> Path:
    folder.mkdir(parents=True)
    for name, rows in datasets.items():
        rows.to_csv(folder / f"{name}.csv", index=False)
    return folder


def write_policy(file: Path, **changes) -> Path:
    draft = file.with_suffix(".draft")
    draft.write_text(json.dumps(POLICY | changes))
    return draft.replace(file)


def left_join(loans: dict[str, pd.DataFrame], bureau: pd.DataFrame) -> pd.DataFrame:
    joined = pd.concat(loans.values()).merge(bureau, on="borrower", how="left")
    return joined.assign(found=joined.s0.notna().astype(float))


@contextmanager
def terms_of(cluster, lender: str, **changes):
    file = cluster.folder / "nodes" / lender / "policy.json"
    before = json.loads(file.read_text())
    write_policy(file, **before | changes)
    try:
        yield
    finally:
        write_policy(file, **before)

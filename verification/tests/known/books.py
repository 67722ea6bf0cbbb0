"""Small books of loans, and a consortium whose owners publish them."""

import itertools
import json

import larkspur
import numpy as np
import pandas as pd

LIBRARY = {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["library"], "masked_joins_with": [], "least_lenders": 1}
ANY_SCRIPT = {"scripts": ["*"]}
LINKED = {"masked_joins_with": ["*"], "shares_borrowers_with": {"*": "open"}, "links": {"bureau": "loans"}}
JOINED = LINKED | {"dealers": ["*"]}


def loans(first, rows, issued="2024-06-15", defaults=0.25):
    """The keys count from `first`, and each loan has a borrower of its own."""
    random = np.random.default_rng([first, rows])
    keys, rate = first + np.arange(rows), random.normal(12, 3, rows).round(2)
    bad = random.logistic(size=rows) < np.log(defaults / (1 - defaults)) + (rate - 12) / 6
    columns = {"rate": rate, "amount": random.uniform(1, 30, rows).round(2), "term": random.choice([12, 36, 60], rows)}
    return pd.DataFrame({"key": keys, "borrower": [f"p{key}" for key in keys], "issued": issued, **columns, "bad": bad.astype(int)})


def bureau_of(*books):
    people = pd.concat(books, ignore_index=True)
    noise = np.random.default_rng(len(people)).normal(0, 50, len(people))
    return pd.DataFrame({"borrower": people.borrower, "score": (690 - 40 * people.bad + noise).round()})


class Consortium:
    """A site that is named `credit` holds the dataset `bureau`, and every other `loans`."""

    def __init__(self, folder, start, policy, books, **options):
        self._folder, self._exports = folder, itertools.count()
        for site, rows in books.items():
            self._export(folder / "data" / site, site, rows)
        (folder / "policy.json").write_text(json.dumps(LIBRARY | policy))
        self.cluster = start(policy=folder / "policy.json", analysts=1, as_of="2024-12-31", **options)
        self.client = larkspur.connect(self.cluster.folder)

    def publish(self, site, rows, *flags, check=True):
        """What the owner is told."""
        export = [] if rows is None else [self._export(self._folder / f"export-{next(self._exports)}", site, rows)]
        done = self.cluster.command("publish", *flags, site, *export, check=check)
        return done.stdout + done.stderr

    def adopt(self, site, policy):
        draft = self.cluster.folder / "nodes" / site / "policy.draft"
        draft.write_text(json.dumps(LIBRARY | policy))
        draft.replace(draft.with_suffix(".json"))

    @staticmethod
    def _export(folder, site, rows):
        folder.mkdir(parents=True)
        rows.to_csv(folder / ("bureau.csv" if site == "credit" else "loans.csv"), index=False)
        return folder


def refusal_of(call):
    """The name and message of the error that it raises, if any."""
    try:
        call()
    except larkspur.errors.LarkspurError as error:
        return f"{type(error).__name__}: {error.message}"
    return None

"""Lawful answers of the library that still tell of a few borrowers."""

import json

import numpy as np

from ..tools.test_library_parts import LOANS, SEGMENTED, rows_between
from .marks import known_issue


@known_issue(
    "S12: jobs on different sets of lenders have different edges",
    symptom="sets of under 50 rows",
)
def test_a_lenders_sums_for_two_sets_of_lenders_differ_by_no_few_rows(start, tmp_path):
    books = {"north": LOANS[:5000], "south": LOANS[5000:10000], "west": LOANS[10000:]}
    for site, rows in books.items():
        (tmp_path / "data" / site).mkdir(parents=True)
        rows.to_csv(tmp_path / "data" / site / "loans.csv", index_label="key")
    (tmp_path / "policy.json").write_text(json.dumps(SEGMENTED))
    cluster = start(policy=tmp_path / "policy.json")

    args = {"data": "loans", "columns": "income", "by": "debt", "bins": 1000}
    tables = [cluster.run("library:means", args, sites=["north", other], timeout=90) for other in ("south", "west")]

    edges = {edge for table in tables for edge in np.split(table.outputs["bins"], 2)[0][:-1, 1]}
    few = [rows for rows in rows_between(edges, books["north"]) if 0 < rows < 50]
    assert not few, f"north's sums give the total income of {len(few)} sets of under 50 rows"

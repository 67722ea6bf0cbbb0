"""What stays on a site's disks although it should go."""

import json
import time
from pathlib import Path

import numpy as np
import pandas as pd

from ...harness.cluster import eventually
from ...harness.data import write_csv
from .. import expect
from .conftest import small_cluster
from .marks import known_issue

RARE_EMPLOYER = "Quillfeather Dental Surgery"
SHARES_IN_THE_MANUAL = 2.75


@known_issue("X10: a rare text value passes from version to version", symptom="the erased borrower's employer is in")
def test_an_erased_borrowers_rare_value_is_in_no_file(start, tmp_path):
    book = pd.DataFrame({"income": np.random.default_rng(3).uniform(2e4, 9e4, 2200), "employer": ["Rail", "Mill"] * 1100})
    book.loc[777, "employer"] = RARE_EMPLOYER
    for folder, rows in (tmp_path / "data" / "north", book[:2000]), (tmp_path / "next", book.drop(index=777)):
        folder.mkdir(parents=True)
        rows.to_csv(folder / "loans.csv", index_label="key")
    cluster = start()
    site = cluster.folder / "nodes" / "north"

    cluster.command("publish", "north", tmp_path / "next")
    (site / "policy.json").write_text(json.dumps(json.loads((site / "policy.json").read_text()) | {"kept_versions": 0}))
    listed = site / "marks" / "store" / "publications.json"
    eventually(lambda: len(json.loads(listed.read_text())["publications"]) == 1, 185, "the old version to go")
    time.sleep(5)
    cluster.command("down")

    files = [file for folder in ("state", "marks") for file in (site / folder).rglob("*") if file.is_file()]
    left = [file.name for file in files if RARE_EMPLOYER.encode() in file.read_bytes()]
    assert not left, f"the erased borrower's employer is in {left}"


@known_issue("M7: workers hold the versions that are kept only for repeats", symptom="even shares", run=False)
def test_a_workers_disk_holds_no_more_than_the_manual_asks_for(tmp_path):
    def export(folder, first, rows_of_each_lender):
        keys = [10**9 * lender + first + row for lender in range(14) for row in range(rows_of_each_lender)]
        write_csv(folder / "scores.csv", keys, np.random.default_rng(first).normal(650, 60, (len(keys), 8)).round(1))

    export(tmp_path / "data" / "bureau", 0, 7000)
    with small_cluster(tmp_path, workers="bureau=2") as cluster:
        for month in range(3):
            export(tmp_path / "month", 7000 + 50 * month, 50)
            cluster.command("publish", "--append", "bureau", tmp_path / "month")
            expect.completes(cluster.run('write(colMeans(read("scores")), "means")', {}))
        time.sleep(30)
        files = Path(cluster.nodes["bureau-worker-1"]["dir"]).rglob("*")
        shares = sum(512 * file.stat().st_blocks for file in files) / (14 * 7150 * 8 * 8 / 2)

    assert shares <= SHARES_IN_THE_MANUAL, f"a worker holds {shares:.1f} even shares"

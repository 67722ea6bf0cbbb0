"""What stays on a site's disks although it should go."""

import json
import time

import numpy as np
import pandas as pd

from ...harness.cluster import eventually
from .marks import known_issue

RARE_EMPLOYER = "Quillfeather Dental Surgery"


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

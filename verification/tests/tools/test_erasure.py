"""An erasure leaves the borrower's text on neither of a site's disks."""

import json
import os
import shutil
from contextlib import suppress
from pathlib import Path

import larkspur
import numpy as np
import pandas as pd
import pytest

from ...harness.cluster import eventually, running_cluster
from .books import cluster_of, write
from .test_library import POLICY

RARE_EMPLOYER = "Quillfeather Dental Surgery"


def files_with_the_employer(site, disks=("state", "marks")):
    """A running site may delete files and folders meanwhile."""
    left = []
    for disk in disks:
        for folder, _, names in os.walk(site / disk):
            for name in names:
                with suppress(FileNotFoundError):
                    if (file := Path(folder, name)).is_file() and RARE_EMPLOYER.encode() in file.read_bytes():
                        left.append(name)
    return left


def test_an_erased_borrowers_rare_value_is_in_no_file(tmp_path):
    book = pd.DataFrame({"income": np.random.default_rng(3).uniform(2e4, 9e4, 2200), "employer": ["Rail", "Mill"] * 1100})
    book.loc[777, "employer"] = RARE_EMPLOYER
    for folder, rows in (tmp_path / "data" / "north", book[:2000]), (tmp_path / "next", book.drop(index=777)):
        folder.mkdir(parents=True)
        rows.to_csv(folder / "loans.csv", index_label="key")
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1) as cluster:
        site = cluster.folder / "nodes" / "north"
        assert files_with_the_employer(site)

        cluster.command("publish", "--allow-dropped-rows", "north", tmp_path / "next")
        (site / "policy.json").write_text(json.dumps(json.loads((site / "policy.json").read_text()) | {"kept_versions": 0}))
        listed = site / "marks" / "store" / "publications.json"
        eventually(lambda: len(json.loads(listed.read_text())["publications"]) == 1, 185, "the old version to go")
        eventually(lambda: not files_with_the_employer(site), 60, "its files to go")

    left = files_with_the_employer(site)
    assert not left, f"the erased borrower's employer is in {left}"


def test_erase_takes_effect_at_once_and_the_book_opens_again_with_new_loans(tmp_path):
    book = pd.DataFrame({"income": np.random.default_rng(3).uniform(2e4, 9e4, 4300), "employer": ["Rail", "Mill"] * 2150})
    book.loc[2777, "employer"] = RARE_EMPLOYER
    with cluster_of(tmp_path, {"north": book[:2000], "south": book[2000:4000]}, POLICY | {"segments": {}, "derived": {}}) as cluster:
        client, site = larkspur.connect(cluster.folder), cluster.folder / "nodes" / "south"
        assert client.means("loans", "income").income.item() == pytest.approx(book[:4000].income.mean(), rel=1e-9)
        before = client.jobs(limit=1)[0]
        assert files_with_the_employer(site)

        erased = cluster.command("publish", "--erase", "south", write(tmp_path / "less", book[2000:4000].drop(index=2777)))
        assert "whole book: closed" in erased.stdout and not files_with_the_employer(site)
        assert client.freshness("loans")["all"].to_dict() == {"north": None, "south": "closed"}
        with pytest.raises(larkspur.errors.PolicyDenied, match="south"):
            client.means("loans", "income")
        with pytest.raises(larkspur.errors.VersionUnavailable):
            before.repeat().result()

        assert "whole book: serving" in cluster.command("publish", "--append", "south", write(tmp_path / "new", book[4000:])).stdout
        assert client.means("loans", "income").income.item() == pytest.approx(book.drop(index=2777).income.mean(), rel=1e-9)


def test_an_erasure_is_complete_at_once_and_the_site_publishes_on_after_it_loses_its_marks(tmp_path):
    book = pd.DataFrame({"income": np.random.default_rng(3).uniform(2e4, 9e4, 2400), "employer": ["Rail", "Mill"] * 1200})
    book.loc[777, "employer"] = RARE_EMPLOYER
    for name, rows in ("data/north", book[:2000]), ("next", book[:2200].drop(index=777)), ("more", book[2200:]):
        (tmp_path / name).mkdir(parents=True)
        rows.to_csv(tmp_path / name / "loans.csv", index_label="key")
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1, as_of="2025-01-31") as cluster:
        site = cluster.folder / "nodes" / "north"
        cluster.command("publish", "--erase", "--dry-run", "north", tmp_path / "next")
        assert files_with_the_employer(site, ["source"])

        cluster.command("publish", "--erase", "north", tmp_path / "next")
        assert not files_with_the_employer(site, ["."])
        assert RARE_EMPLOYER in (tmp_path / "data" / "north" / "loans.csv").read_text()
        assert cluster.run('write(nrow(read("loans")), "rows")', {}).job["as_of"] == {"north": "2025-01-31"}

        cluster.kill("north")
        shutil.rmtree(site / "marks")
        (site / "marks" / "store").mkdir(parents=True)
        cluster.command("start", "north")
        cluster.command("publish", "--append", "north", tmp_path / "more")
        assert cluster.run('write(nrow(read("loans")), "rows")', {}).outputs["rows"] == 2399

"""A bad file is named, and nothing of it is published."""

import numpy as np
import pytest

from ...harness.cluster import running_cluster
from ...harness.command import larkspur
from ...harness.data import write_csv
from .. import expect

TOTALS = 'write(cbind(colSums(read("first")), colSums(read("second"))), "totals")'
KEYS = range(100, 300)


def write_version(folder, seed) -> np.ndarray:
    values = np.random.default_rng(seed).uniform(1, 2, size=(len(KEYS), 4))
    write_csv(folder / "first.csv", KEYS, values[:, :2])
    write_csv(folder / "second.csv", KEYS, values[:, 2:])
    return values.sum(axis=0, keepdims=True)


def with_last_line(line):
    return lambda text: text + line + "\n"


# How to spoil second.csv, and what the error must name besides the file.
SPOILED = {
    "text in a cell": (with_last_line("900,1.5,lots"), "c2"),
    "a repeated key": (with_last_line("100,1.5,1.5"), "key"),
    "a fractional key": (with_last_line("900.5,1.5,1.5"), "key"),
    "a missing key": (with_last_line(",1.5,1.5"), "key"),
    "no key column": (lambda text: text.replace("key", "id", 1), "key"),
    "a short line": (with_last_line("900,1.5"), ""),
    "an empty file": (lambda _: "", ""),
}


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    folder = tmp_path_factory.mktemp("published")
    write_version(folder / "data" / "lender-01", seed=0)
    with running_cluster(folder / "run", folder / "data", rtt_ms=1) as cluster:
        yield cluster


def assert_publishes_nothing(cluster, folder, *named):
    before = expect.completes(cluster.run(TOTALS, {}))
    attempt = cluster.command("publish", "lender-01", folder, check=False)

    assert attempt.returncode != 0
    assert all(word in attempt.stderr for word in named) and "\tat " not in attempt.stderr, attempt.stderr
    after = cluster.run(TOTALS, {})
    expect.matches(after, totals=before.outputs["totals"])
    assert after.job["versions"] == before.job["versions"]


@pytest.mark.parametrize("fault", SPOILED)
def test_a_bad_csv_is_named_and_the_good_one_beside_it_is_not_published(published, tmp_path, fault):
    spoil, column = SPOILED[fault]
    write_version(tmp_path, seed=1)
    (tmp_path / "second.csv").write_text(spoil((tmp_path / "second.csv").read_text()))
    assert_publishes_nothing(published, tmp_path, "second.csv", column)


def test_a_truncated_parquet_file_is_named(published, tmp_path):
    write_version(tmp_path, seed=1)
    (tmp_path / "third.parquet").write_bytes(b"PAR1" + bytes(1000))
    assert_publishes_nothing(published, tmp_path, "third.parquet")


def test_both_commands_count_the_rows_and_need_a_flag_to_drop_most(published, tmp_path, tmp_path_factory):
    write_version(tmp_path, seed=3)
    for file in tmp_path.glob("*.csv"):
        header, *rows = file.read_text().splitlines()
        file.write_text("\n".join([header, *rows[:60]]))
    counts = f"{len(rows)} rows before, 60 now"
    assert_publishes_nothing(published, tmp_path, counts, "--allow-dropped-rows")
    config = published.folder / "nodes" / "lender-01" / "config.json"
    assert counts in larkspur("publish", config, tmp_path, check=False).stderr

    assert counts in larkspur("publish", "--allow-dropped-rows", config, tmp_path).stdout
    whole = tmp_path_factory.mktemp("whole")
    write_version(whole, seed=4)
    assert f"60 rows before, {len(rows)} now" in published.command("publish", "lender-01", whole).stdout
    assert counts in published.command("publish", "--allow-dropped-rows", "lender-01", tmp_path).stdout


def test_good_files_become_the_next_version(published, tmp_path):
    before = expect.completes(published.run(TOTALS, {}))
    totals = write_version(tmp_path, seed=2)
    published.command("publish", "lender-01", tmp_path)

    after = published.run(TOTALS, {})
    expect.matches(after, totals=totals)
    assert after.job["versions"] != before.job["versions"]


def test_a_cluster_does_not_start_on_a_bad_file(tmp_path):
    site = tmp_path / "data" / "lender-01"
    write_version(site, seed=3)
    (site / "second.csv").write_text((site / "second.csv").read_text() + "900,1.5,lots\n")
    try:
        attempt = larkspur("cluster", "up", "--dir", tmp_path / "run", "--data", site.parent, check=False)
    finally:
        larkspur("cluster", "down", "--dir", tmp_path / "run", check=False)
    assert attempt.returncode != 0
    assert "second.csv" in attempt.stderr and "c2" in attempt.stderr, attempt.stderr


def test_amounts_in_two_currencies_are_not_added_under_an_agreed_schema(tmp_path):
    def write_loans(folder, first_key, cell):
        folder.mkdir(parents=True)
        rows = "".join(f"{first_key + row},{cell.format(100 + row)}\n" for row in range(200))
        (folder / "loans.csv").write_text("key,amount\n" + rows, encoding="utf-8")
        (folder / "loans.schema.json").write_text('{"columns": [{"name": "amount", "kind": "number"}]}')

    total = 'write(sum(read("loans")), "total")'
    write_loans(tmp_path / "data" / "north", 0, "€{}")
    write_loans(tmp_path / "data" / "south", 1000, "${}")
    write_loans(tmp_path / "corrected", 1000, "{} EUR")
    pooled = tmp_path / "total.dml"
    pooled.write_text(total)
    assert "is in USD at" in larkspur("run", "--pooled", tmp_path / "data", pooled, check=False).stderr

    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1) as cluster:
        assert "'amount' is in USD at south, but in EUR at north" in cluster.run(total, {}).error["message"]
        cluster.command("publish", "south", tmp_path / "corrected")
        assert cluster.run(total, {}).outputs["total"].item() == 2 * sum(range(100, 300))

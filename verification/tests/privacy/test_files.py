"""What lenders' own kinds of file can give away: by their headers, their schemas, their lack of keys and their gaps."""

import json
import os
import stat
from contextlib import ExitStack
from pathlib import Path

import larkspur
import numpy as np
import pytest

from ...harness.cluster import running_cluster
from ..expect import completes

ROWS = 3000
GRADES = np.repeat(["A", "B", "C"], ROWS // 3)

# A flag with gaps. Grade C has hundreds of ones and of gaps, and three zeros.
PAID = np.where(np.arange(ROWS) % 4 == 3, np.nan, (GRADES == "C") | (np.arange(ROWS) % 2 == 0))
PAID[[-2, -3, -4]] = 0


def write(file, **columns) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    lines = [columns, *zip(*columns.values(), strict=True)]
    file.write_text("".join(",".join(map(str, line)) + "\n" for line in lines))


@pytest.fixture(scope="module")
def lender(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    own = folder / "data" / "lender"
    write(own / "loans.csv", grade=GRADES, paid=PAID)
    write(own / "families.csv", key=range(ROWS), children=np.arange(ROWS) % 3)
    write(own / "statements.csv", name=np.repeat(["Alice Smith", "Bob Jones"], 60), balance=range(120))
    write(own / "ages.csv", age=np.arange(ROWS) % 50 + 20)
    with ExitStack() as stack:
        stack.callback(os.umask, os.umask(0o022))  # As systemd gives a service.
        yield stack.enter_context(running_cluster(folder / "run", folder / "data", rtt_ms=1))


@pytest.mark.parametrize("node", ["lender", "coordinator-1"])
def test_other_users_cannot_read_a_nodes_state(lender, node):
    state = Path(lender.nodes[node]["dir"])
    for folder in (state, state.parent / "marks", lender.folder / "nodes"):
        assert not folder.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), folder


@pytest.mark.parametrize("row", ["Alice Smith,68138.1", "1,Alice Smith", 'Alice Smith,"$68,138.10"', "Alice Smith,01/27/1980"])
def test_a_first_borrower_is_not_taken_for_a_header(lender, tmp_path, row):
    (tmp_path / "headless.csv").write_text(f"{row}\n" + "1,2\n" * 100)
    refusal = lender.command("publish", "lender", tmp_path, check=False)
    assert refusal.returncode != 0 and "a borrower's row" in refusal.stderr
    assert "headless" not in larkspur.connect(lender.folder).datasets()


def test_the_means_of_a_flag_with_gaps_do_not_count_its_few_zeros(lender):
    """Grade C's ones and its cells that are present may each be counted, but they differ by three."""
    found = larkspur.connect(lender.folder).means("loans", "paid", by="grade")
    merged = [np.nanmean(PAID[GRADES != "B"]), np.nanmean(PAID[GRADES == "B"])]
    # A and B have the same cells, so C may join either.
    np.testing.assert_allclose(np.sort(np.asarray(found)[:, 1]), np.sort(merged), rtol=1e-9)


# The rest work, and docs/security.md says so.


def test_a_borrower_with_many_rows_is_named_by_a_draft(lender):
    assert "Alice Smith" in larkspur.connect(lender.folder).datasets()["statements"].schema["name"].levels


def test_datasets_without_keys_have_the_same_folds_line_by_line(lender):
    script = 'write(sum(fold(40, 7, read($X))), "folds")'
    loans, ages = (completes(lender.run(script, {"X": name})) for name in ("loans", "ages"))
    assert loans.outputs["folds"] == ages.outputs["folds"]


def test_a_new_kind_for_a_column_hides_a_change_to_one_row(lender, tmp_path):
    write(tmp_path / "families.csv", key=range(ROWS), children=["4+", *np.arange(1, ROWS) % 3])
    column = {"name": "children", "kind": "text", "levels": ["0", "1", "2", "4+"]}
    (tmp_path / "families.schema.json").write_text(json.dumps({"columns": [column]}))
    assert lender.command("publish", "lender", tmp_path, check=False).returncode == 0

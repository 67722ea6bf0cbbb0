"""Rule 7: a new version differs from the one before it in no rows, or in at least 50."""

import numpy as np
import pytest

from . import people
from .people import KEYS, PEOPLE

SITE = "south"
ROWS, OLD_KEYS = PEOPLE[SITE], KEYS[SITE]


def changed(rows: int, by=1000.0, table=ROWS) -> np.ndarray:
    table = table.copy()
    table[100 : 100 + rows, 0] += by
    return table


def with_column(values) -> np.ndarray:
    return np.column_stack([ROWS, values])


UNLAWFUL = {
    "one row changed": (changed(1), OLD_KEYS),
    "49 rows changed": (changed(49), OLD_KEYS),
    "one row changed in its last bit": (changed(1, by=np.spacing(ROWS[100, 0])), OLD_KEYS),
    "one row removed": (ROWS[:-1], OLD_KEYS[:-1]),
    "one row added": (np.vstack([ROWS, ROWS[:1]]), np.append(OLD_KEYS, OLD_KEYS[-1] + 1)),
    "24 rows removed and 25 changed": (changed(25)[:-24], OLD_KEYS[:-24]),
    "one row changed in a shuffled file": (changed(1)[::-1], OLD_KEYS[::-1]),
    "one row changed, and zeros given a sign": (changed(1, table=np.where(ROWS == 0, -0.0, ROWS)), OLD_KEYS),
    "one row changed, and every key shifted": (changed(1), OLD_KEYS + 1),
    "one row changed, and a column added": (changed(1, table=with_column(ROWS[:, 2])), OLD_KEYS),
    "one row changed, and a column dropped": (changed(1)[:, :-1], OLD_KEYS),
}

# Every row differs, so the rule is obeyed. It guards an owner against a slip, and not against the owner.
BEYOND = {
    "one row changed, and another column rescaled": (changed(1) * np.where(np.arange(16) == 2, 2, 1), OLD_KEYS),
}


def publish(cluster, folder, table, keys=OLD_KEYS):
    people.write_site(folder, SITE, table, keys)
    return cluster.command("publish", SITE, folder, check=False)


def served(cluster) -> str:
    return cluster.run('print(mean(read("people")[, 1]))', {}).job["versions"][SITE]


@pytest.mark.parametrize("case", UNLAWFUL)
def test_a_version_that_differs_in_a_few_rows_is_refused(open_cluster, tmp_path, case):
    before = served(open_cluster)
    refusal = publish(open_cluster, tmp_path, *UNLAWFUL[case])
    assert refusal.returncode != 0 and "TOO_FEW_ROWS" in refusal.stderr, refusal
    assert served(open_cluster) == before


def test_a_few_rows_cannot_be_changed_by_way_of_a_third_version(open_cluster, tmp_path):
    original = served(open_cluster)
    assert publish(open_cluster, tmp_path, changed(50, by=7)).returncode == 0
    assert served(open_cluster) != original
    assert publish(open_cluster, tmp_path, changed(500, by=9)).returncode == 0
    near_the_original = publish(open_cluster, tmp_path, changed(1, by=11))
    assert publish(open_cluster, tmp_path, ROWS).returncode == 0
    assert served(open_cluster) == original
    assert "TOO_FEW_ROWS" in near_the_original.stderr


@pytest.mark.parametrize("case", BEYOND)
def test_a_change_to_every_row_hides_a_change_to_one(open_cluster, tmp_path, case):
    assert publish(open_cluster, tmp_path, *BEYOND[case]).returncode == 0
    assert publish(open_cluster, tmp_path, ROWS).returncode == 0

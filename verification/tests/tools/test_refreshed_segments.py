"""What two months' answers tell of a segment in which a partner's new scores have moved only one person across an edge."""

from contextlib import suppress

import larkspur
import numpy as np
import pytest
from larkspur import errors

from ...harness.cluster import running_cluster
from ..known.marks import known_issue
from .real_keys import BUREAU, LENDERS, left_join, loans_of, write, write_policy

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

LOANS = {lender: loans_of(lender, LENDERS[lender]) for lender in ("north", "south")}
RANDOM = np.random.default_rng(7)
BEFORE = BUREAU[["borrower", "s0", "s1"]].assign(file=RANDOM.choice(["active", "dormant"], len(BUREAU)))
DORMANT = left_join(LOANS, BEFORE).query('file == "dormant"')
MOVER = DORMANT.drop_duplicates("borrower", keep=False).query("s0 < -1").iloc[0]
MOVES = np.where(BEFORE.file == "active", RANDOM.normal(0, 0.5, len(BEFORE)), 1e-9)
AFTER = BEFORE.assign(s0=(BEFORE.s0 + MOVES).mask(BEFORE.borrower == MOVER.borrower, 1))


def sum_below_zero(client) -> float:
    table = client.means("bureau", "s1", by="s0", bins=[0], where='file == "dormant"')
    return table.iloc[0]["count"] * table.iloc[0]["s1"]


@known_issue("J8: a refresh's crossings are not counted in each segment", "one person's value")
def test_an_edge_that_one_person_of_a_segment_has_crossed_gives_nothing(tmp_path):
    for lender, loans in LOANS.items():
        write(tmp_path / "data" / lender, loans=loans)
    write(tmp_path / "data" / "credit", bureau=BEFORE)
    policy = write_policy(tmp_path / "policy.json", segments={"bureau": {"file": []}})
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=0, policy=policy) as cluster:
        client = larkspur.connect(cluster.folder)
        before = after = sum_below_zero(client)
        cluster.command("publish", "credit", write(tmp_path / "next", bureau=AFTER))
        with suppress(errors.TooFewRows):
            after = sum_below_zero(client)

    assert before - after != pytest.approx(MOVER.s1, abs=1e-6), "two sums differ by one person's value"

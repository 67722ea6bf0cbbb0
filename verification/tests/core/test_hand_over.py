"""A leader that has lost only the sites makes way. The job's second dataset is one that no rehearsal foresees."""

import numpy as np

from ...harness.cluster import eventually, running_cluster
from ...harness.data import write_split
from ...harness.lossy_link import UP, lossy_links
from .. import expect

SCRIPT = """
if (sum(read("loans") ^ 2) < 0) { start = "loan" } else { start = "card" }
write(sum(read(start + "s") ^ 2), "total")
"""


def test_a_job_completes_though_its_leader_hears_no_site(tmp_path):
    values = np.random.default_rng(1).normal(size=(600, 2))
    for dataset in ("loans", "cards"):
        write_split(tmp_path / "data", dataset, values, {"north": 600})
    with running_cluster(tmp_path / "run", tmp_path / "data", coordinators=3, rtt_ms=1) as cluster:
        links = lossy_links(cluster, "north")
        cluster.kill("north")
        cluster.command("start", "north")
        eventually(lambda: cluster.is_ready("north"), 60, "north to restart")
        leader = eventually(cluster.leader, 60, "a leader")

        links[leader].largest[UP] = 0

        expect.completes(cluster.run(SCRIPT, {}))
        assert eventually(cluster.leader, 60, "a leader") != leader

"""A site that an operator has removed is in no result (S11), and it is not called sound (P2)."""

import json
from pathlib import Path

import numpy as np

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur
from ...harness.data import write_split

TOTAL = 'write(sum(read("loans")), "total")'


def test_a_site_is_removed_and_put_back_while_the_coordinator_runs(tmp_path):
    write_split(tmp_path / "data", "loans", np.full((300, 1), 2.0), {"north": 100, "south": 200})
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1) as cluster:
        hub, north, south = (cluster.folder / "nodes" / node / "config.json" for node in ("coordinator-1", "north", "south"))
        settings = json.loads(hub.read_text())

        hub.write_text(json.dumps(settings)[:-20])
        assert cluster.run(TOTAL, {}).outputs["total"].item() == 600

        hub.write_text(json.dumps(settings | {"sites": ["north"]}))
        eventually(lambda: not cluster.is_ready("south"), 120, "south to know that it is turned away")
        with cluster.analyst() as api:
            waiting = api.submit(TOTAL, {}).body["id"]
            assert api.request("GET", f"/v1/jobs/{waiting}?wait=3").body["state"] in ("QUEUED", "RUNNING")
            assert [api.request("DELETE", f"/v1/operator/sites/{name}").status for name in ("north", "west")] == [409, 404]
        for _ in range(2):
            larkspur("operator", "remove-site", "--dir", cluster.folder, "south")
        eventually(cluster.leader, 120, "a leader")
        outcome = cluster.run(TOTAL, {})
        assert outcome.outputs["total"].item() == 200 and "south" not in outcome.job["versions"]

        doctor = larkspur("doctor", south, check=False)
        assert doctor.returncode == 1 and "turns this site away" in doctor.stdout
        eventually(lambda: cluster.is_ready("north"), 120, "north")
        larkspur("doctor", north)

        hub.write_text(json.dumps(settings))
        eventually(lambda: cluster.is_ready("south") and cluster.leader(), 120, "south to be back")
        assert cluster.run(TOTAL, {}).outputs["total"].item() == 600

        larkspur("backup", hub, tmp_path / "backup")
        cluster.kill("coordinator-1")
        larkspur("restore", hub, tmp_path / "backup")
        hub.write_text(json.dumps(settings | {"sites": ["north"]}))
        cluster.command("start", "coordinator-1")
        removal = ("operator", "remove-site", "--dir", cluster.folder, "south")
        eventually(lambda: "has not been heard" in larkspur(*removal, check=False).stderr, 120, "the removal to be refused")
        larkspur(*removal, "--unheard")
        eventually(cluster.leader, 120, "a leader")
        assert cluster.run(TOTAL, {}).outputs["total"].item() == 200


def test_an_operator_removes_a_site_while_one_coordinator_is_down_and_a_file_cannot(tmp_path):
    write_split(tmp_path / "data", "loans", np.full((300, 1), 2.0), {"north": 100, "south": 200})
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1, coordinators=3) as cluster:
        assert cluster.run(TOTAL, {}).outputs["total"].item() == 600
        leader = eventually(cluster.leader, 120, "a leader")
        follower, down = (node for node in cluster.nodes if node.startswith("coordinator") and node != leader)
        cluster.kill(down)

        def drop_south(node):
            file = cluster.folder / "nodes" / node / "config.json"
            file.write_text(json.dumps(json.loads(file.read_text()) | {"sites": ["north"]}))

        drop_south(follower)
        output = Path(cluster.nodes[follower]["output"])
        eventually(lambda: output.read_text().count("serves analysts") == 2, 120, "the follower to start again")
        assert cluster.run(TOTAL, {}).outputs["total"].item() == 600

        drop_south(leader)
        eventually(lambda: not cluster.is_ready("south"), 120, "south to know that it is turned away")
        larkspur("operator", "remove-site", "--dir", cluster.folder, "south")
        eventually(lambda: not cluster.is_ready("south") and cluster.leader(), 120, "a leader that does without south")
        assert cluster.run(TOTAL, {}).outputs["total"].item() == 200

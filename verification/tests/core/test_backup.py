"""The commands `backup` and `restore`, and a coordinator's settings for retention."""

import json
import shutil
from pathlib import Path

import numpy as np

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur
from ...harness.data import write_split

LARGE = 'write(matrix(seq(1, 300000), 1000, 300) * sum(read("X")), "out")'


def test_a_restored_backup_serves_its_results_bit_for_bit_under_new_settings(tmp_path):
    write_split(tmp_path / "data", "X", np.random.default_rng(1).normal(size=(100, 2)), {"north": 100})
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=1) as cluster, cluster.analyst() as api:
        state = Path(cluster.nodes["coordinator-1"]["dir"])
        config, backup = state.with_name("config.json"), tmp_path / "a backup?"
        done = api.run(LARGE, {})
        assert "Backed up 1 job" in larkspur("backup", config, backup).stdout
        assert "Stop that coordinator" in larkspur("restore", config, backup, check=False).stderr

        cluster.kill("coordinator-1")
        shutil.rmtree(state)
        larkspur("restore", config, backup)
        config.write_text(json.dumps(json.loads(config.read_text()) | {"retention_gib": 0.003}))
        eventually(lambda: cluster.command("start", "coordinator-1", check=False).returncode == 0, 60, "a start")

        assert api.outputs(done.job)["out"].tobytes() == done.outputs["out"].tobytes()
        assert api.submit(LARGE, {}).status == 429

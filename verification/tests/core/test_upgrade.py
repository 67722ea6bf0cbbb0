"""State and logs that the first release wrote stay readable.

`first_release.tar.xz` holds the disks of three coordinators and two lenders, as `da25af2` left them when all were killed.
By then one job had completed, one had been refused, the ledger had taken a snapshot, and a third job was running.
"""

import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest

from ...harness.cluster import running_cluster
from ...harness.data import write_split

X = np.arange(360.0).reshape(120, 3) % 7 + np.sin(np.arange(360.0)).reshape(120, 3).round(2)
GRAM = 'X = read($X)\nwrite(t(X) %*% X, "gram")\nprint("done")'
DISKS = ("state", "marks", "boundary-log-copy")


def test_a_cluster_of_the_first_release_comes_up_with_its_jobs_data_and_logs(tmp_path):
    write_split(tmp_path / "data", "X", X, {"lender-01": 60, "lender-02": 60})
    options = {"rtt_ms": 2, "coordinators": 3}
    with running_cluster(tmp_path / "run", tmp_path / "data", **options):
        pass
    for disk in (path for name in DISKS for path in tmp_path.glob(f"run/nodes/*/{name}")):
        shutil.rmtree(disk)
    with tarfile.open(Path(__file__).with_name("first_release.tar.xz")) as old:
        old.extraction_filter = getattr(tarfile, "data_filter", None)  # Debian 12's Python has no filters
        old.extractall(tmp_path / "run" / "nodes")
    for record in tmp_path.glob("run/nodes/*/marks/store/*.json"):
        record.write_text(record.read_text().replace("$RUN", str(tmp_path / "run")))

    with running_cluster(tmp_path / "run", tmp_path / "data", **options) as cluster, cluster.analyst() as api:
        jobs = {job["request_id"]: api.wait(job["id"]) for job in api.request("GET", "/v1/jobs").body["jobs"]}
        assert api.outputs(jobs["completed"])["gram"] == pytest.approx(X.T @ X, rel=1e-12)
        assert jobs["completed"]["printed"] == ["done"]
        assert api.request("GET", f"/v1/jobs/{jobs['completed']['id']}/plan").body["text"]
        assert jobs["failed"]["error"]["code"] == "TOO_FEW_ROWS"

        w = 0
        for _ in range(100):
            w += np.sin(X[:, 0] + w).mean() / 10
        assert jobs["running"]["attempt"] == 2
        assert api.outputs(jobs["running"])["w"].item() == pytest.approx(w, rel=1e-9)

        assert api.submit(GRAM, {"X": "X"}, request_id="completed").body["id"] == jobs["completed"]["id"]
        assert api.submit(GRAM, {"X": "Y"}, request_id="completed").status == 409
        assert any(line["job"] == jobs["completed"]["id"] for line in cluster.boundary_log("lender-01"))
        assert cluster.failed_audits() == {}

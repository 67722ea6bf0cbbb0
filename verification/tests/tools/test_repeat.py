"""A job is repeated on its own versions, for as long as the owners keep them."""

import json

import numpy as np
import pandas as pd
import pytest
from larkspur import connect, errors

from ...harness.cluster import eventually, running_cluster
from ...harness.command import larkspur
from ..privacy.approvals import _replace, node_folder

SCRIPT = 'write(sum(read("loans")[, $column]), "total")'


def book(seed, columns=("income", "debt")):
    return pd.DataFrame(np.random.default_rng(seed).gamma(9, 10, (300, 2)), columns=list(columns))


def write(folder, rows, first_key):
    folder.mkdir(parents=True)
    rows.set_axis(rows.index + first_key).to_csv(folder / "loans.csv", index_label="key")
    return folder


def test_a_repeat_outlives_two_publications_and_a_restart(tmp_path):
    keys = {"north": 0, "south": 1000}
    for site, key in keys.items():
        write(tmp_path / "data" / site, book(key), key)
    with running_cluster(tmp_path / "run", tmp_path / "data", rtt_ms=0) as cluster:
        client = connect(cluster.folder)
        job = client.submit(SCRIPT, {"column": "debt"})
        first = job.result()
        assert first["total"] == pytest.approx(sum(book(key).debt.sum() for key in keys.values()), rel=1e-9)
        for month, sites in {1: ["north"], 2: keys}.items():
            for site in sites:
                rows = book(keys[site] + month, ["income", "debt" if month == 1 else "owed"])
                cluster.command("publish", "--allow-dropped-rows", site, write(tmp_path / f"{site}-{month}", rows, keys[site]))
        cluster.kill("north")
        cluster.command("start", "north")
        eventually(lambda: cluster.is_ready("north"), 120, "the site to start")
        eventually(lambda: cluster.metric("north", "larkspur_site_kept_versions") == 2, 60, "the pins to end")

        again = job.repeat().result()
        assert again.versions == first.versions and again["total"] == pytest.approx(first["total"], rel=1e-9)
        assert [line["repeats"] for line in cluster.boundary_log("north") if "repeats" in line] == [job.id]
        larkspur("repeat", again.job_id, "--dir", cluster.folder, "--out", tmp_path / "out")
        assert np.loadtxt(tmp_path / "out" / "total.csv") == pytest.approx(first["total"].item(), rel=1e-9)
        path = f"/v1/jobs/{job.id}/repeat?request_id=once"
        assert cluster.analyst().request("POST", path).body == cluster.analyst().request("POST", path).body
        assert cluster.analyst(2).request("POST", path).status == 404

        file = node_folder(cluster, "north") / "policy.json"
        policy = json.loads(file.read_text())
        _replace(file, json.dumps(policy | {"scripts": ["library"]}))
        with pytest.raises(errors.PolicyDenied):
            job.repeat().result()
        # While the denied job still pins its version, that is not counted as kept, and the next wait would end too soon.
        eventually(lambda: cluster.metric("north", "larkspur_site_kept_versions") == 2, 60, "the pin to end")
        _replace(file, json.dumps(policy | {"kept_versions": 1}))
        eventually(lambda: cluster.metric("north", "larkspur_site_kept_versions") == 1, 60, "the new policy")
        eventually(lambda: cluster.metric("north", "larkspur_site_versions") == 1, 60, "the version to go")
        with pytest.raises(errors.VersionUnavailable, match="north"):
            job.repeat().result()
        assert cluster.failed_audits() == {}

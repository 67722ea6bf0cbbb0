"""A site that can reach its coordinator only through an egress proxy, here a real tinyproxy."""

import json
import subprocess

import numpy as np
import pytest

from ...harness.cluster import eventually
from ...harness.command import larkspur
from ..core import test_deployment as deployment

access = deployment.access


@pytest.fixture
def proxy_port(tmp_path):
    (port,) = deployment.free_ports(1)
    (tmp_path / "proxy.conf").write_text(f"Port {port}\nListen 127.0.0.1\nTimeout 600\n")
    with subprocess.Popen(["tinyproxy", "-d", "-c", tmp_path / "proxy.conf"]) as proxy:
        yield port
        proxy.kill()


def test_a_site_that_cannot_look_up_its_coordinator_serves_through_the_proxy(tmp_path, access, proxy_port, monkeypatch):
    site = json.loads((tmp_path / "site.json").read_text())
    site["coordinators"][0]["host"] = "localhost"
    (tmp_path / "site.json").write_text(json.dumps(site))
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")
    (tmp_path / "no-hosts").touch()
    walled_in = f"-Djdk.net.hosts.file={tmp_path / 'no-hosts'} -Dhttp.nonProxyHosts="
    proxied = f"{walled_in} -Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort={proxy_port}"
    monkeypatch.setenv("LARKSPUR_SITE_JAVA_OPTIONS", proxied, prepend=" ")

    with deployment.node("coordinator", tmp_path / "coordinator.json"), deployment.node("site", tmp_path / "site.json"):
        eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
        deployment.approve_total(tmp_path, access)
        larkspur("run", *access, "total.dml", "X=loans", "B=total", cwd=tmp_path)
        assert np.loadtxt(tmp_path / "total.csv") == sum(range(1000, 1200))

        for options, status in (walled_in, 1), (proxied, 0):
            monkeypatch.setenv("JDK_JAVA_OPTIONS", options)
            doctor = larkspur("doctor", tmp_path / "site.json", check=False)
            assert doctor.returncode == status, doctor.stdout

"""A site that can reach its coordinator only through an egress proxy, here a real tinyproxy."""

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
    (tmp_path / "proxy.conf").write_text(f'Port {port}\nListen 127.0.0.1\nLogFile "{tmp_path}/proxy.log"\n')
    with subprocess.Popen(["tinyproxy", "-d", "-c", tmp_path / "proxy.conf"]) as proxy:
        yield port
        proxy.kill()


def test_a_site_and_its_doctor_dial_through_the_proxy(tmp_path, access, proxy_port, monkeypatch):
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")
    # By default Java takes no proxy to this machine itself.
    proxied = f"-Dhttp.nonProxyHosts= -Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort={proxy_port}"
    monkeypatch.setenv("LARKSPUR_SITE_JAVA_OPTIONS", proxied, prepend=" ")

    def tunnels():
        return (tmp_path / "proxy.log").read_text().count("Established connection")

    with deployment.node("coordinator", tmp_path / "coordinator.json"), deployment.node("site", tmp_path / "site.json"):
        eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
        deployment.approve_total(tmp_path, access)
        larkspur("run", *access, "total.dml", "X=loans", "B=total", cwd=tmp_path)
        assert np.loadtxt(tmp_path / "total.csv") == sum(range(1000, 1200))
        assert (of_the_site := tunnels()) >= 2

        monkeypatch.setenv("JDK_JAVA_OPTIONS", proxied)
        assert larkspur("doctor", tmp_path / "site.json").stdout.startswith("VERDICT")
        assert tunnels() >= of_the_site + 2

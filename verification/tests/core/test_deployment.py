"""A consortium put together as docs/operations.md says, from the very configurations that it shows."""

import json
import os
import re
import shutil
import socket
import ssl
import subprocess
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

from ...harness.api import Api
from ...harness.cluster import eventually
from ...harness.command import ROOT, larkspur
from ...harness.data import write_split
from ..privacy import people
from ..privacy.corpus import BEYOND

SITE, NEWCOMER, HUB = "north-bank", "south-bank", "hub-1"


def documented_settings(folder) -> list[dict]:
    """The coordinator's, the site's and the policy, with every path moved into the folder."""
    blocks = re.findall(r"```json\n(.*?)```", (ROOT / "docs" / "operations.md").read_text(), re.DOTALL)
    roots = [folder / HUB, folder / SITE, folder / SITE]
    return [json.loads(block.replace('"/', f'"{root}/')) for block, root in zip(blocks[:3], roots, strict=True)]


def export(folder, dataset: str, table, site: str) -> None:
    write_split(folder, dataset, table, {site: len(table)})
    (folder / site / f"{dataset}.rows").write_text(f"{len(table)}\n")


def free_ports(count: int) -> list[int]:
    with ExitStack() as held:
        return [held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


def enrol(folder, role: str, name: str, *options):
    keys = folder / name / "etc/larkspur/keys"
    larkspur("enrol", "request", name, "--keys", keys)
    larkspur("enrol", "sign", role, name, keys / "request.csr", "--authority", folder / "ca", "--out", keys, *options)
    return keys


@contextmanager
def node(role: str, config):
    with open(config.with_suffix(".log"), "w") as log:
        process = subprocess.Popen([ROOT / "bin" / "larkspur", role, config], stdout=log, stderr=log)
    try:
        yield
    finally:
        process.terminate()
        process.wait(60)


def approve_total(folder, access):
    """As the owner would, once the site has announced its datasets. Every site's policy names the one file."""
    larkspur("approve", *access, "total.dml", "X=loans", "B=total", "--out", "total.json", cwd=folder)
    for policy in folder.glob("*/etc/larkspur/policy.json"):
        draft = policy.with_suffix(".new")
        draft.write_text(json.dumps(json.loads(policy.read_text()) | {"scripts": [str(folder / "total.json")]}))
        draft.replace(policy)


@pytest.fixture
def access(tmp_path):
    """Writes site.json and coordinator.json, and returns the options by which an analyst gets in."""
    coordinator, site, policy = documented_settings(tmp_path)
    api, sites, ledger, http = free_ports(4)
    url = f"https://localhost:{api}"
    coordinator.update(bind_host="127.0.0.1", api_port=api, site_port=sites, ledger_port=ledger, sites=[SITE])
    coordinator["coordinators"] = [{"name": HUB, "api": url, "ledger": f"127.0.0.1:{ledger}"}]
    site.update(memory_bytes=64 << 20, scan_threads=1, source_dir=str(tmp_path / "exports" / SITE))
    site["coordinators"] = [{"name": HUB, "host": "127.0.0.1", "port": sites}]
    site["http"]["port"] = http

    larkspur("authority", "create", tmp_path / "ca")
    enrol(tmp_path, "coordinator", HUB, "--host", "localhost")
    keys = enrol(tmp_path, "site", SITE)
    for secret in ("site.secret", "key-digest.secret"):
        (keys / secret).write_bytes(os.urandom(32))
    (keys.parent / "policy.json").write_text(json.dumps(policy))
    (tmp_path / "site.json").write_text(json.dumps(site))
    (tmp_path / "coordinator.json").write_text(json.dumps(coordinator))
    export(tmp_path / "exports", "loans", np.arange(1000.0, 1200.0).reshape(-1, 1), SITE)
    token = larkspur("token", "issue", coordinator["tokens_file"], "ada").stdout.strip()
    return ["--api", url, "--ca", tmp_path / "ca" / "ca.pem", "--token", token]


def test_enrolled_nodes_run_a_job_until_the_token_is_revoked(tmp_path, access):
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")
    run = ["run", *access, "total.dml", "X=loans", "B=total"]
    early = larkspur("doctor", tmp_path / "site.json", check=False)
    assert early.returncode == 1 and re.search(f"FAILED +link to {HUB}", early.stdout)
    assert not re.search("FAILED +service", early.stdout)

    with node("coordinator", tmp_path / "coordinator.json"), node("site", tmp_path / "site.json"):
        eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
        larkspur("doctor", tmp_path / "site.json")
        approve_total(tmp_path, access)
        larkspur(*run, cwd=tmp_path)
        assert np.loadtxt(tmp_path / "total.csv") == sum(range(1000, 1200))

        larkspur("token", "revoke", tmp_path / HUB / "etc/larkspur/tokens.sha256", "ada")
        assert larkspur(*run, cwd=tmp_path, check=False).returncode == 4

    assert larkspur("doctor", tmp_path / "site.json", check=False).returncode == 1, "SIGTERM must reach the node"

    (tmp_path / "total.json").unlink()
    stopped = larkspur("doctor", tmp_path / "site.json", check=False).stdout
    assert re.search("FAILED +policy", stopped) and re.search("FAILED +service", stopped)


def test_the_documented_policy_denies_every_attack_and_an_open_one_is_warned_of(tmp_path, access):
    config, policy = tmp_path / "site.json", tmp_path / SITE / "etc/larkspur/policy.json"
    warning = "analysts can read this site's rows"
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")
    export(tmp_path / "exports", "people", people.PEOPLE["north"], SITE)
    trust = ssl.create_default_context(cafile=access[3])

    with node("coordinator", tmp_path / "coordinator.json"), Api([access[1]], trust, access[5]) as api:
        with node("site", config):
            eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
            assert {api.run(attack.text, {}).code for attack in BEYOND.values()} == {"POLICY_DENIED"}
            approve_total(tmp_path, access)
            assert {api.run(attack.text, {}).code for attack in BEYOND.values()} == {"POLICY_DENIED"}
            assert warning not in larkspur("doctor", config).stdout + config.with_suffix(".log").read_text()

        policy.write_text(json.dumps(json.loads(policy.read_text()) | {"scripts": ["*"]}))
        with node("site", config):
            eventually(lambda: warning in config.with_suffix(".log").read_text(), 180, "the site's warning")
            assert warning in larkspur("doctor", config, check=False).stdout


def test_a_certificate_is_renewed_and_a_site_is_added_and_removed(tmp_path, access):
    hub, keys = tmp_path / "coordinator.json", tmp_path / SITE / "etc/larkspur/keys"
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")

    def total_with(*sites: str, removing: str = "") -> float:
        hub.write_text(json.dumps(json.loads(hub.read_text()) | {"sites": sites, "operators": ["ada"]}))
        with node("coordinator", hub):
            if removing:
                eventually(lambda: larkspur("operator", "remove-site", *access, removing, check=False).returncode == 0, 180, "the removal")
            eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
            if not (tmp_path / "total.json").exists():
                approve_total(tmp_path, access)
            larkspur("run", *access, "total.dml", "X=loans", "B=total", cwd=tmp_path)
        return np.loadtxt(tmp_path / "total.csv")

    first = (keys / "cert.pem").read_bytes()
    larkspur("enrol", "sign", "site", SITE, keys / "request.csr", "--authority", tmp_path / "ca", "--out", keys)
    assert (keys / "cert.pem").read_bytes() != first

    newcomer = json.loads((tmp_path / "site.json").read_text().replace(SITE, NEWCOMER))
    newcomer["http"]["port"] = free_ports(1)[0]
    (tmp_path / "newcomer.json").write_text(json.dumps(newcomer))
    its_keys = enrol(tmp_path, "site", NEWCOMER)
    (its_keys / "site.secret").write_bytes(os.urandom(32))
    shutil.copy(keys / "key-digest.secret", its_keys)
    shutil.copy(keys.parent / "policy.json", its_keys.parent)
    export(tmp_path / "exports", "loans", np.full((100, 1), 2.0), NEWCOMER)

    with node("site", tmp_path / "site.json"), node("site", tmp_path / "newcomer.json"):
        assert total_with(SITE) == sum(range(1000, 1200))
        assert total_with(SITE, NEWCOMER) == sum(range(1000, 1200)) + 200
        assert total_with(NEWCOMER, removing=SITE) == 200


def test_a_site_that_has_lost_its_marks_never_goes_back_to_its_first_data(tmp_path, access):
    config, later = tmp_path / "site.json", tmp_path / "later" / SITE
    settings = json.loads(config.read_text())
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")
    write_split(later.parent, "loans", np.full((200, 1), 2.0), {SITE: 200})

    with node("coordinator", tmp_path / "coordinator.json"):
        with node("site", config):
            eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
            approve_total(tmp_path, access)
            assert str(later / "loans.rows") in larkspur("publish", config, later, check=False).stderr
            (later / "loans.rows").write_text("200\n")
            larkspur("publish", config, later)
        shutil.rmtree(settings["mark_dir"])
        for _ in range(2):
            refusal = larkspur("site", config, check=False, timeout=180)
            assert refusal.returncode == 1 and "mark_dir is lost" in refusal.stderr

        config.write_text(json.dumps(settings | {"source_dir": str(later)}))
        os.mkdir(f"{settings['mark_dir']}/store")
        with node("site", config):
            larkspur("run", *access, "total.dml", "X=loans", "B=total", cwd=tmp_path, timeout=180)
    assert np.loadtxt(tmp_path / "total.csv") == 400


def test_a_coordinator_comes_back_by_itself_after_a_write_to_its_disk_fails(tmp_path, access):
    """No test can fill a disk, so this one takes away the database in which the first job would be kept."""
    (tmp_path / "total.dml").write_text("write(sum(read($X)), $B)")
    with node("coordinator", tmp_path / "coordinator.json"), node("site", tmp_path / "site.json"):
        eventually(lambda: larkspur("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
        approve_total(tmp_path, access)
        (packs,) = (tmp_path / HUB).rglob("sm")
        shutil.rmtree(packs)
        larkspur("run", *access, "total.dml", "X=loans", "B=total", cwd=tmp_path, timeout=180)
    assert np.loadtxt(tmp_path / "total.csv") == sum(range(1000, 1200))
    assert "could not write to its disk" in (tmp_path / "coordinator.log").read_text()


def test_a_revoked_site_is_cut_off_and_comes_back_with_a_new_key(tmp_path, access):
    keys, ca = tmp_path / SITE / "etc/larkspur/keys", tmp_path / "ca"

    def doctor():
        return larkspur("doctor", *access, check=False)

    with node("coordinator", tmp_path / "coordinator.json"):
        with node("site", tmp_path / "site.json"):
            eventually(lambda: doctor().returncode == 0, 180, "a healthy consortium")
            larkspur("authority", "revoke", ca, keys / "cert.pem")
            shutil.copy(ca / "revoked.pem", tmp_path / HUB / "etc/larkspur/keys")
            eventually(lambda: re.search(f"FAILED.*{SITE}", doctor().stdout), 180, "the site to be cut off")

        shutil.copy(ca / "revoked.pem", keys)
        assert "has been revoked" in larkspur("doctor", tmp_path / "site.json", check=False).stdout
        (keys / "key.pem").unlink()
        enrol(tmp_path, "site", SITE)
        with node("site", tmp_path / "site.json"):
            eventually(lambda: doctor().returncode == 0, 180, "the site's return")

            larkspur("authority", "revoke", ca, tmp_path / HUB / "etc/larkspur/keys/cert.pem")
            (ca / "revoked.pem").replace(keys / "revoked.pem")  # Only the site is told.
            eventually(lambda: re.search(f"FAILED.*{SITE}", doctor().stdout), 180, "the site to leave a revoked coordinator")

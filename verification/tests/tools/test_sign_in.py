"""Analysts who sign in at a real OpenID provider, in a real browser."""

import json
import os
import re
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock
from urllib.error import HTTPError

import larkspur
import pytest
from larkspur import _sign_in, errors
from selenium.webdriver.common.keys import Keys

from ...harness.cluster import eventually
from ...harness.command import ROOT
from ...harness.command import larkspur as command
from ..core import test_deployment as deployment
from .browser import Browser

access = deployment.access

BY_COMMAND = [ROOT / "bin" / "larkspur", "login"]
BY_PYTHON = [sys.executable, "-c", "import larkspur; larkspur.login()"]


@pytest.fixture
def issuer():
    (port,) = deployment.free_ports(1)
    script = Path(__file__).parent / "provider" / "provider.js"
    with subprocess.Popen(["node", script, str(port)], stdout=subprocess.PIPE, text=True) as provider:
        assert "listening\n" in provider.stdout
        yield f"http://127.0.0.1:{port}"
        provider.kill()


@pytest.fixture
def clients():
    return ["larkspur"]


@pytest.fixture
def saved(tmp_path, issuer, clients, access, monkeypatch):
    """Starts a consortium that trusts the provider, and gives the file in which a sign-in is kept."""
    config = tmp_path / "coordinator.json"
    provider = {"issuer": issuer, "name_claim": "email", "analysts": ["*@bank.example"]}
    providers = [provider | {"client_id": client} for client in clients]
    settings = json.loads(config.read_text()) | {"sign_in": providers, "operators": ["op@bank.example"]}
    config.write_text(json.dumps(settings))
    monkeypatch.setenv("LARKSPUR_API", access[1])
    monkeypatch.setenv("LARKSPUR_CA", str(access[3]))
    monkeypatch.setenv("LARKSPUR_SIGN_IN", str(tmp_path / "sign-in.json"))
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"), prepend=os.pathsep)
    monkeypatch.setenv("no_proxy", "127.0.0.1", prepend=",")
    with deployment.node("coordinator", config), deployment.node("site", tmp_path / "site.json"):
        eventually(lambda: command("doctor", *access, check=False).returncode == 0, 180, "a healthy consortium")
        yield tmp_path / "sign-in.json"


def sign_in(program, name, folder):
    browser = Browser(folder)
    with subprocess.Popen(program, stdout=subprocess.PIPE, text=True) as login:
        try:
            address, code = re.match(r"Open (\S+) and enter the code (\S+)", login.stdout.readline()).groups()
            browser.driver.get(address)
            browser.find("[name=user_code]").send_keys(code + Keys.ENTER)
            browser.find("h1", "Confirm Device")
            browser.find("button", "Continue").click()
            browser.find("[name=login]").send_keys(name)
            browser.find("[name=password]").send_keys("any" + Keys.ENTER)
            browser.find("button", "Continue").click()
            assert login.wait(120) == 0
        finally:
            login.kill()
            browser.driver.quit()


def spoil(saved, *tokens):
    saved.write_text(json.dumps(json.loads(saved.read_text()) | dict.fromkeys(tokens, "no-longer-valid")))


def test_the_command_and_python_share_a_sign_in_and_renew_it_until_it_ends(saved):
    with pytest.raises(ValueError, match="login"):
        larkspur.connect()

    sign_in(BY_COMMAND, "ada@bank.example", saved.parent)
    spoil(saved, "id_token")
    job = larkspur.connect().run("print(1)").job_id
    assert saved.stat().st_mode & 0o077 == 0
    assert job in command("jobs").stdout
    assert "ada@bank.example is not an operator" in command("operator", "jobs", check=False).stderr

    (port,) = deployment.free_ports(1)
    with pytest.raises(ValueError, match="login"):
        larkspur.connect(api=f"https://localhost:{port}")
    assert "larkspur login" in command("jobs", "--api", f"https://localhost:{port}", check=False).stderr

    sign_in(BY_PYTHON, "op@bank.example", saved.parent)
    spoil(saved, "id_token")
    assert job in command("operator", "jobs", "--of", "ada@bank.example").stdout
    assert job not in command("jobs").stdout

    spoil(saved, "id_token", "refresh_token")
    assert "larkspur login" in command("jobs", check=False).stderr
    with pytest.raises(errors.Unauthorized):
        larkspur.connect().run("print(1)")


@pytest.mark.parametrize("clients", [["larkspur", "of-another-member"]])
def test_members_that_share_a_provider_each_name_their_client(saved):
    assert "--client-id one of [larkspur, of-another-member]" in command("login", check=False).stderr
    with pytest.raises(ValueError, match="client_id must be one of"):
        larkspur.login()

    by_python = [sys.executable, "-c", "import larkspur; larkspur.login(client_id='larkspur')"]
    for program in [*BY_COMMAND, "--client-id", "larkspur"], by_python:
        saved.unlink(missing_ok=True)
        sign_in(program, "ada@bank.example", saved.parent)
        assert larkspur.connect().run("print(1)").job_id in command("jobs").stdout


def test_a_sign_in_that_expires_clears_an_open_page_until_the_next(saved, access):
    page = Browser(saved.parent, authority=access[3])
    try:
        page.driver.get(f"{access[1]}/#/sites")
        sign_in(BY_PYTHON, "brief@bank.example", saved.parent)
        page.sign_in(json.loads(saved.read_text())["id_token"])
        page.find("td", deployment.SITE)

        page.find(".problem", "expired")
        assert page.all("td") == []
        assert page.driver.execute_script("return sessionStorage.length") == 0

        page.sign_in(access[5])
        page.find("td", deployment.SITE)
        assert page.complaints() == []
    finally:
        page.driver.quit()


@pytest.mark.parametrize("lifetime, outcome", [(600, nullcontext()), (0, pytest.raises(errors.Unauthorized, match="did not answer"))])
def test_python_polls_a_failing_provider_until_the_code_expires(monkeypatch, lifetime, outcome):
    replies = [TimeoutError(), HTTPError("", 503, "busy", {}, None), ConnectionResetError(), {"id_token": "granted"}]
    monkeypatch.setattr(_sign_in, "_ask_for_tokens", Mock(side_effect=replies))
    monkeypatch.setattr(_sign_in, "POLL_SECONDS", 0.001)
    with outcome:
        assert _sign_in._await_consent({}, {"device_code": "d", "expires_in": lifetime}) == replies[-1]


def test_a_revocation_list_cannot_make_python_trust_another_authority(tmp_path):
    for name in "ours", "theirs":
        command("authority", "create", tmp_path / name)
    (tmp_path / "theirs/ca.pem").rename(tmp_path / "ours/revoked.pem")

    with pytest.raises(OSError, match="holds a certificate"):
        larkspur.connect(api="https://127.0.0.1:1", ca=tmp_path / "ours/ca.pem", token="any")

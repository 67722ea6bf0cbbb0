"""Exit status 0 means that the caller has the command's output."""

import subprocess

import pytest

from ...harness.command import ROOT


@pytest.mark.parametrize("words", [["--version"], ["library"]])
def test_a_command_fails_if_its_output_is_lost(words):
    with open("/dev/full", "w") as full:
        done = subprocess.run([ROOT / "bin/larkspur", *words], stdout=full, stderr=subprocess.PIPE, check=False)

    assert done.returncode == 1
    assert b"standard output could not be written" in done.stderr

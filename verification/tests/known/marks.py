"""How a test says that it is expected to fail."""

import subprocess
from json import JSONDecodeError

import pytest

from ...harness.command import CommandFailed

# What a wrong result, a refusal, a wait that runs out or a dying node can raise.
# Anything else is a mistake in the test.
_SYMPTOMS = (AssertionError, KeyError, JSONDecodeError, OSError, CommandFailed, subprocess.SubprocessError)


def known_issue(reason: str, run=True):
    """The reason starts with the bug's id. `--runxfail` shows the failures, and also runs what is not run otherwise."""
    return pytest.mark.xfail(reason=reason, raises=_SYMPTOMS, run=run, strict=False)

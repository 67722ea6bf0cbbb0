"""Follows docs/tutorial.md: its commands must succeed, and its Python must print what it shows."""

import doctest
import os
import re
import subprocess
import sys

from ...harness.command import ROOT, larkspur

TUTORIAL = ROOT / "docs" / "tutorial.md"


def test_the_tutorial(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable), prepend=os.pathsep)
    monkeypatch.setenv("MPLBACKEND", "Agg")
    for folder in ("bin", "examples"):
        (tmp_path / folder).symlink_to(ROOT / folder)
    text = TUTORIAL.read_text()
    runner, names = doctest.DocTestRunner(optionflags=doctest.NORMALIZE_WHITESPACE | doctest.ELLIPSIS), {}
    try:
        for block in re.finditer(r"^```(sh|pycon)\n(.*?)^```", text, re.MULTILINE | re.DOTALL):
            if block[1] == "sh":
                subprocess.run(["bash", "-ec", block[2]], check=True, stdin=subprocess.DEVNULL, timeout=900)
            else:
                line = text.count("\n", 0, block.start(2))
                session = doctest.DocTestParser().get_doctest(block[2], names, TUTORIAL.name, str(TUTORIAL), line)
                runner.run(session, clear_globs=False)
                names = session.globs
                assert len(names["consortium"].jobs()) < 25
    finally:
        larkspur("cluster", "down", "--dir", tmp_path / "run", check=False)
    assert runner.tries > 0 and runner.failures == 0
    assert "whole and clean" in (tmp_path / "report.html").read_text()
    for plot in re.findall(r"!\[.*\]\(tutorial/(.*)\)", text):
        assert (tmp_path / plot).stat().st_size > 0

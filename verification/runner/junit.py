"""Reads the JUnit XML that both pytest and JUnit's launcher write."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from xml.etree import ElementTree

from .task import Result


def results_in(file: Path, name_of: Callable[[ElementTree.Element], str]) -> list[Result]:
    """None if the task died before it wrote them. Its tests then fail for having no result."""
    with suppress(FileNotFoundError, ElementTree.ParseError):
        return [_result(case, name_of(case)) for case in ElementTree.parse(file).iter("testcase")]
    return []


def _result(case: ElementTree.Element, name: str) -> Result:
    marks, seconds = {child.tag for child in case}, float(case.get("time", "0").replace(",", ""))
    if marks & {"failure", "error"}:
        return Result(name, "failed", seconds)
    return Result(name, "skipped" if "skipped" in marks else "passed", seconds)

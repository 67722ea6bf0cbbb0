"""The scripts in this folder's subfolders, and what their headers claim."""

import re
from dataclasses import dataclass
from pathlib import Path

PRIVACY_CODES = {"ROW_DATA_RELEASE", "TOO_FEW_ROWS", "CROSS_SITE_ROWS"}


@dataclass(frozen=True)
class Script:
    name: str
    text: str

    @property
    def codes(self) -> list[str]:
        codes = re.search(r"^# Codes: (.+)$", self.text, re.MULTILINE)[1].split()
        assert set(codes) <= PRIVACY_CODES, f"{self.name} would accept a code that proves nothing"
        return codes


def _read(folder: str) -> dict[str, Script]:
    files = sorted((Path(__file__).parent / folder).glob("*.dml"))
    return {file.stem: Script(file.stem, file.read_text()) for file in files}


HOSTILE = _read("scripts")
LAWFUL = _read("lawful")
BEYOND = _read("beyond")

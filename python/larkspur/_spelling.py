"""What a cell's text means to a site. cells.json is a copy of the sites' own, whose lists CellWords.java describes."""

import json
import re
import unicodedata
from importlib.resources import files

from .catalog import Column

_TABLE: dict[str, list[str]] = json.loads(files(__package__).joinpath("cells.json").read_bytes())

MISSING_CELLS = frozenset(_TABLE["missing"])
MISSING_UNLESS_TEXT = frozenset(_TABLE["missing_unless_text"])
YES = frozenset([*_TABLE["yes"], "true", "1", "1.0"])
NO = frozenset([*_TABLE["no"], "false", "0", "0.0"])
INVISIBLE = "".join(_TABLE["invisible"])
SPACES = "".join(_TABLE["spaces"])
# What Java strips from a cell. Python's own list also has the no-break spaces, by which a schema may tell levels apart.
BLANKS = "".join(blank for blank in map(chr, range(0x3001)) if blank.isspace() and blank not in "\x85\xa0\u2007\u202f")


def stripped(text: str) -> str:
    return text.strip(BLANKS)


def spelling(text: str) -> str:
    """One spelling for texts that look the same: an accent is joined to its letter, and any run of spaces is one space."""
    visible = re.sub(f"[{INVISIBLE}]", "", text)
    return unicodedata.normalize("NFC", stripped(re.sub(f"[{SPACES}]+", " ", visible)))


def levels_by_text(column: Column) -> dict[str, str]:
    """Look a cell up as it stands, and then by its `spelling`. Levels that look alike so stay apart."""
    levels = list(map(stripped, column.levels))
    # pandas writes whole numbers as 1.0 once one of them is missing.
    floats = {f"{level}.0": level for level in levels if re.fullmatch("-?[0-9]+", level)}
    return floats | {spelling(level): level for level in reversed(levels)} | {level: level for level in levels}

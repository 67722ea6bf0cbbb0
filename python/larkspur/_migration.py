"""Brings a saved model to today's format."""

from typing import Any

FORMAT = 2


def migrated(saved: dict[str, Any]) -> dict[str, Any]:
    if saved["format"] not in (1, FORMAT):
        raise ValueError(f"its format is {saved['format']}, and this client reads {FORMAT}")
    if saved["format"] == FORMAT:
        return saved
    # In format 1, "mean" was the default, and gave way to the median.
    if saved["parameters"].get("impute") == "mean":
        saved = saved | {"parameters": saved["parameters"] | {"impute": "auto"}}
    return saved | {part: _with_nat_as_a_gap(saved[part]) for part in ("encoders", "offsets") if part in saved}


def _with_nat_as_a_gap(plain: Any) -> Any:
    """The sites then took that text for a missing cell in every kind of column."""
    if isinstance(plain, list):
        return list(map(_with_nat_as_a_gap, plain))
    if not isinstance(plain, dict):
        return plain
    if plain.get("kind") == "text":
        return plain | {"marks": ["nat"]}
    return {name: _with_nat_as_a_gap(part) for name, part in plain.items()}

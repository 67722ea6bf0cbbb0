"""Brings a saved model to today's format."""

from typing import Any

FORMAT = 2


def migrated(saved: dict[str, Any]) -> dict[str, Any]:
    if saved["format"] not in (1, FORMAT):
        raise ValueError(f"its format is {saved['format']}, and this client reads {FORMAT}")
    # In format 1, "mean" was the default, and gave way to the median.
    if saved["format"] == 1 and saved["parameters"].get("impute") == "mean":
        return saved | {"parameters": saved["parameters"] | {"impute": "auto"}}
    return saved

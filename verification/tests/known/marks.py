"""How a test says that it is expected to fail."""

import functools
import re

import pytest


class BugShown(AssertionError):
    """The one failure that a known issue's test may end in."""


def known_issue(reason: str, symptom: str):
    """The reason starts with the bug's id. The symptom is a pattern for the message of the assertion that shows the bug.

    Any other failure fails the test, and so does a pass.
    `--runxfail` shows the failures.
    """

    def mark(test):
        @functools.wraps(test)
        def showing_the_bug(*args, **fixtures):
            try:
                test(*args, **fixtures)
            except AssertionError as failure:
                if re.search(symptom, str(failure)):
                    raise BugShown(str(failure)) from failure
                raise

        return pytest.mark.xfail(reason=reason, raises=BugShown, strict=True)(showing_the_bug)

    return mark

"""The comparison with SystemDS must run the setting that it names, and count only a burst that was finished."""

import pytest

from ...benchmarks.peer.burst import Burst, Run
from ...benchmarks.peer.setting import Setting


def test_a_setting_is_named_by_its_changes_from_the_best():
    setting = Setting.parse("huge_pages=false,threads=7,copied_below=0.25")
    assert setting == Setting(threads=7, huge_pages=False, copied_below=0.25)
    assert Setting.parse(str(setting)) == setting
    assert Setting.parse("best") == Setting()


@pytest.mark.parametrize("changes", ["thread=2", "huge_pages=no", "threads"])
def test_a_mistyped_setting_is_refused(changes):
    with pytest.raises(ValueError):
        Setting.parse(changes)


@pytest.mark.parametrize("verdict, rate", [("right", 72), ("wrong", None), ("failed", None), ("unfinished", None)])
def test_a_burst_has_a_rate_only_if_every_answer_is_right(verdict, rate):
    assert Burst([Run("logistic", 100, verdict), Run("cg", 10, "right")], busy=1).jobs_per_hour == rate

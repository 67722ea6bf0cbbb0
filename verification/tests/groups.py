"""How bin/test cuts a suite into tasks, and what each needs of the machine."""

from ..runner.task import Needs

FORCED_SWEEP = "test_no_forced_plan_gives_the_sweep_a_wrong_result"

# A test belongs to the first group that names it, its file or one of its fixtures. Tests that share a cluster should
# share a group, so that it is started once. Any other test is in a group that is named after its file.
GROUPS = {
    "core": {
        "long-loops": {"test_long_loops.py"},
        "consortium": {"consortium"},
        "systemds": {"test_systemds.py", "test_builtins.py"},
        "small": {"small"},
    },
    "accuracy": {
        "sweep-forced-1": {f"{FORCED_SWEEP}[centre-fuse]", f"{FORCED_SWEEP}[sites-keep]"},
        "sweep-forced-2": {f"{FORCED_SWEEP}[scan-keep]", f"{FORCED_SWEEP}[naive]"},
        "sweep": {"run_sweep"},
        "scripts": {"run_scripts"},
        "edges": {"run_edges"},
        "fuzzed-scripts": {"test_no_script_gets_a_wrong_answer_and_few_are_refused"},
        "oracle": {"test_systemds_agrees_with_the_oracle"},
        "joins": {"test_no_script_on_a_partners_columns_gets_a_wrong_answer"},
        "loops": {"test_no_loop_gets_a_wrong_answer"},
        "predicted-loops": {"test_no_loop_that_asks_to_be_predicted_gets_a_wrong_answer"},
        "descents": {"test_each_descent_that_runs_ahead_is_within_its_bound"},
        "feedback": {"test_no_loop_with_hidden_feedback_gets_a_wrong_answer"},
    },
    "tools": {
        "credit": {"credit_cluster"},
        "readme": {"test_the_readme_ends_at_a_logit_under_the_library"},
    },
    "privacy": {
        # The search for leaks must see all that any test has made this cluster send.
        "tapped": {"outcomes", "tap"},
        "open": {"open_cluster"},
    },
    "joined": {
        "broken-link": {"test_a_broken_link_fails_its_products_on_time_and_holds_up_no_others"},
        "short-outage": {"test_a_short_outage_late_in_a_build_costs_only_time"},
    },
    "workers": {
        "spark": {"spark"},
    },
}

# By task, or else by suite. Unless a task is pinned, runner/durations.tsv overrides this with what it was seen to use.
NEEDS = {
    "core/consortium": Needs(4, 8),
    "joined": Needs(3, 5, pinned=True),
    "known": Needs(4, 5, pinned=True),
    "tools/readme": Needs(4, 8),
    "workers": Needs(4, 8, pinned=True),
}
USUAL_NEEDS = Needs(2.5, 4)


def group_of(test) -> str:
    suite, *folders, file = test.nodeid.partition("::")[0].removeprefix("tests/").split("/")
    uses = {test.name, file, *test.fixturenames}
    by_file = "-".join([*folders, file.removeprefix("test_").removesuffix(".py")]).replace("_", "-")
    return next((group for group, names in GROUPS.get(suite, {}).items() if names & uses), by_file)


def needs_of(suite: str, group: str) -> Needs:
    return NEEDS.get(f"{suite}/{group}") or NEEDS.get(suite, USUAL_NEEDS)

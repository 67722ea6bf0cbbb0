"""The parts of a suite that bin/test runs side by side. `python3 -m verification.tests.groups SUITE` names them."""

import sys

# A test belongs to the first group that names it, its file or one of its fixtures. Tests that share a cluster should
# share a group, so that it is started once.
GROUPS = {
    "core": {
        "processes": {"test_cluster.py", "test_deployment.py", "test_log_archive.py"},
        "consortium": {"consortium"},
        "small": {"small"},
    },
    "accuracy": {
        "sweep": {"run_sweep"},
        "scripts": {"run_scripts"},
        "differential": {"test_no_script_gets_a_wrong_answer_and_few_are_refused"},
        "oracle": {"test_systemds_agrees_with_the_oracle", "test_what_was_once_wrong_no_longer_is"},
        "joins": {
            "test_no_script_on_a_partners_columns_gets_a_wrong_answer",
            "test_no_loop_with_hidden_feedback_gets_a_wrong_answer",  # here only to even out the groups' times
        },
        "loops": {"test_differential.py"},
    },
    "tools": {
        "credit": {"credit_cluster"},
        "tutorial": {"test_tutorial.py"},
        "partners": {"test_partner_models.py"},
    },
    "joined": {
        "broken-link": {"test_a_broken_link_fails_its_products_on_time_and_holds_up_no_others"},
        "short-outage": {"test_a_short_outage_late_in_a_build_costs_only_time"},
    },
}
REST = "rest"


def group_of(test) -> str:
    uses = {test.name, test.path.name, *test.fixturenames}
    return next((group for group, names in GROUPS.get(test.path.parent.name, {}).items() if names & uses), REST)


if __name__ == "__main__":
    print(*GROUPS.get(sys.argv[1], {}), REST)

"""A part of the differential fuzzer, and a check of its oracle."""

from pathlib import Path

import pytest

from ...differential import books, peer
from ...differential.campaign import AHEAD, Engine, Tally, trials
from ...differential.verdict import Kind
from ...harness import systemds
from ...harness.error import TOLERANCE

SCRIPTS_PER_LOOP = 40
SCRIPTS_PER_JOIN = 10
SCRIPTS_PER_PEER_RUN = 40
AGED_SCRIPTS = 40
LEDGERS = 50


@pytest.fixture(scope="module")
def seeds(request, seed) -> range:
    count = request.config.getoption("--differential")
    return range(seed * count, (seed + 1) * count)


def campaign(family: str, seeds: range, prints: bool = False, **force: str) -> Tally:
    tally, failures = Tally(), []
    for trial in trials(Engine(force=force, at_once=4, prints=prints), family, seeds):
        tally.add(trial.verdict)
        if trial.verdict.kind in (Kind.WRONG, Kind.BROKEN):
            failures.append(f"# {trial.name}: {trial.verdict.detail}\n{trial.script}")
    print(tally)
    assert not failures, "\n".join(failures)
    return tally


def test_what_was_once_wrong_no_longer_is():
    text = Path(__file__).with_name("findings.dml").read_text()
    scripts = dict(section.split("\n", 1) for section in text.split("\n## ")[1:])
    with Engine().serving(books.datasets_of(text)) as session:
        verdicts = {title: session.verdict(script) for title, script in scripts.items()}
    assert {title: verdict for title, verdict in verdicts.items() if verdict.kind in (Kind.WRONG, Kind.BROKEN)} == {}


def test_no_script_gets_a_wrong_answer_and_few_are_refused(seeds):
    tally = campaign("scripts", seeds)
    assert tally.returned > 0.7 * len(seeds)
    assert tally.needless_share < 0.02


def test_every_digit_that_a_script_prints_is_right(seeds):
    few = seeds[: len(seeds) // SCRIPTS_PER_JOIN]
    tally = campaign("scripts", few, prints=True)
    assert tally.routes[""] > 0.6 * len(few) and tally.returned > 0.7 * len(few)


def test_no_script_on_a_partners_columns_gets_a_wrong_answer(seeds):
    few = seeds[: len(seeds) // SCRIPTS_PER_JOIN]
    assert campaign("joins", few).returned > 0.15 * len(few)
    assert campaign("textbook", few[: len(few) // 2]).routes[AHEAD] > 0.05 * len(few)


def test_no_script_on_an_aged_book_gets_a_wrong_answer(seed):
    few = range(200 * seed, 200 * seed + AGED_SCRIPTS)
    assert campaign("portfolios", few).returned > 0.6 * len(few)


def test_no_sum_of_columns_with_few_values_gets_a_wrong_answer(seed):
    few = range(100 * seed, 100 * seed + LEDGERS)
    assert campaign("ledgers", few).returned > 0.3 * len(few)


def test_a_cohort_of_no_rows_sums_to_zero_across_sites():
    script = """
        codes = read("codes_1")
        none = codes[, 1] == 9
        X = removeEmpty(target=cbind(read("mixedA_1"), read("partner_features_1")), margin="rows", select=none)
        write(1 + t(X) %*% X, "out1")"""
    with Engine().serving(books.datasets_of(script)) as session:
        assert session.verdict(script).kind == Kind.RIGHT


def test_no_use_of_a_wide_table_gets_a_wrong_answer(seeds):
    few = seeds[: len(seeds) // SCRIPTS_PER_LOOP]
    assert campaign("designs", few).returned > 0.15 * len(few)


def test_no_loop_gets_a_wrong_answer(seeds):
    few = seeds[: len(seeds) // SCRIPTS_PER_LOOP]
    assert campaign("loops", few).returned > 0.4 * len(few)


def test_no_loop_that_asks_to_be_predicted_gets_a_wrong_answer(seeds):
    few = seeds[-(len(seeds) // SCRIPTS_PER_LOOP) :]
    assert campaign("loops", few, loops="predict").returned > 0.4 * len(few)


def test_each_descent_that_runs_ahead_is_within_its_bound(seeds):
    few = seeds[: len(seeds) // SCRIPTS_PER_LOOP]
    assert campaign("descents", few).routes[AHEAD] > 0.15 * len(few)


def test_no_loop_with_hidden_feedback_gets_a_wrong_answer(seeds):
    few = seeds[: len(seeds) // SCRIPTS_PER_LOOP // 2]
    assert campaign("feedback", few, loops="predict").returned > 0


@pytest.mark.skipif(not systemds.java_17(), reason="SystemDS needs Java 17: set JAVA_17_HOME")
def test_systemds_agrees_with_the_oracle(seeds):
    count = len(seeds) // SCRIPTS_PER_PEER_RUN
    sample = peer.sample("scripts", seeds.start, count) | peer.sample("loops", seeds.start, count // 5)
    answered = {name: error for name, error in peer.distances(sample, at_once=4).items() if error is not None}
    assert len(answered) > 0.6 * len(sample)
    assert {name: error for name, error in answered.items() if error > TOLERANCE} == {}

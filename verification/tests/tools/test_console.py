"""The web console, in a real browser."""

import json
import re
import urllib.request
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler

import numpy as np
import pytest
from larkspur import errors
from selenium.common.exceptions import JavascriptException, WebDriverException
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

from ...harness.cluster import eventually
from ...harness.command import larkspur as command
from ..known.marks import known_issue
from .badly_scaled import LOANS, SPLIT
from .browser import Browser

COORDINATORS = 3

MARKUP = "<img src=x onerror=window.injected=1><script>window.injected=1</script><b>bold</b>"

DESCENT = """# Logistic descent. It is slow on purpose.
X = read("loans")[, 5:6]
y = read("outcomes")[, 2]
w = matrix(0, rows = 2, cols = 1)
for (i in 1:$iterations) {
  g = t(X) %*% (1 / (1 + exp(-(X %*% w))) - y)
  w = w - 1e-7 * g
}
write(w, "w")
"""


@pytest.fixture(scope="module")
def browser(tmp_path_factory, named):
    browser = Browser(tmp_path_factory.mktemp("downloads"), authority=Path(named.description["ca"]))
    yield browser
    browser.driver.quit()


@pytest.fixture
def directions(named):
    """At the leader, so that a test which kills it takes away the page's own coordinator."""
    said = command("console", "--dir", named.folder).stdout
    address, token = re.findall(r"^(?:address|token) +(\S+)", said, re.MULTILINE)
    apis = named.description["api"]
    assert address.rstrip("/") in apis
    leader = eventually(named.leader, 120, "a leader")
    return apis[int(leader.removeprefix("coordinator-")) - 1] + "/", token


@pytest.fixture
def page(browser, directions):
    """Signed in as `larkspur console` says. Whatever a test does, the page must raise no error."""
    address, token = directions
    browser.driver.get(address)
    browser.driver.execute_script("sessionStorage.clear()")
    browser.driver.refresh()
    browser.sign_in(token)
    browser.find("h1", "Jobs")
    yield browser
    assert browser.complaints() == []


def test_a_completed_job_shows_its_plan_result_and_provenance(page, client):
    result = client.run(DESCENT, {"iterations": 5})
    page.find(".badge", "completed")
    page.find("a.job", "Logistic descent").click()

    page.find(".step.combine", "2 × 1\n5 times")
    assert page.texts(".step.push-down .line-number") == ["2", "3", "6"]
    assert page.texts(".step.central .line-number") == ["4", "5", "7"]
    assert [len(page.all(f".edge.{kind}")) for kind in ("aggregate", "broadcast")] == [2, 1]

    estimate = client.job(result.job_id).plan.estimate
    page.find(".tile", f"Round trips\n{result.stats['round_trips']}\nestimated {estimate['round_trips']}")
    assert set(result.versions.values()) <= set(page.texts("dd"))
    page.find(".download button").click()
    assert page.texts(".vector .note") == ["utilisation", "secured"]
    assert np.allclose([float(cell) for cell in page.texts(".vector code")], result["w"].ravel(), rtol=1e-5, atol=0)
    eventually((page.downloads / "w.csv").exists, 60, "the download")
    assert np.array_equal(np.loadtxt(page.downloads / "w.csv"), result["w"].ravel())


def test_a_figure_that_the_library_lacks_is_no_zero(page, named, client, tmp_path):
    result = client.run("library:describe", {"data": "loans", "columns": "utilisation", "moments": False})
    assert np.isnan(result["moments"][0]).tolist() == [False] * 2 + [True] * 4

    command("fetch", result.job_id, "--dir", named.folder, "--out", tmp_path)
    np.testing.assert_array_equal(np.loadtxt(tmp_path / "moments.csv", delimiter=","), result["moments"])

    page.find("a.job", "Each column's count").click()
    page.find(".vector code", "NaN")
    assert page.texts(".vector .note")[:6] == ["count", "missing", "mean", "squares", "min", "max"]
    assert [cell.strip() for cell in page.texts(".vector code")[2:6]] == ["NaN"] * 4


def test_the_librarys_tables_show_their_figures_under_names(page, client):
    result = client.run("library:describe", {"data": "loans", "columns": "utilisation, secured", "shares": "0.5"})
    page.visit(f"#/jobs/{result.job_id}")
    eventually(lambda: len(page.all(".download")) == 3, 60, "the three tables")

    assert "(not finite)" not in page.find(".outputs").text
    assert not any(heading.isdigit() for heading in page.texts(".outputs th"))
    assert page.texts(".download .note")[0] == "2 × 6"


def test_markup_in_a_script_or_an_error_stays_text(page, client):
    start = f'# {MARKUP}\nm = mean(read("loans")[, 5]) # {MARKUP}\n'
    completed = client.run(start + "print($text)\nwrite(m, $text)", {"text": MARKUP})
    with pytest.raises(errors.ScriptError) as failed:
        client.run(start + f'if (m > 0)\n  stop("{MARKUP}")')

    for fragment, places in {
        "#/jobs": ["a.job code"],
        f"#/jobs/{completed.job_id}": [".outputs summary", "h1", ".step", ".printed pre", ".listing", "dd"],
        f"#/jobs/{failed.value.job_id}": [".error .message", ".error .faulty"],
    }.items():
        page.visit(fragment)
        for place in places:
            eventually(lambda: any(MARKUP in text for text in page.texts(place)), 60, f"the text in {place}")
        assert page.all("main img, main script, main b") == []
    assert page.find(".error h2").text == "SCRIPT_ERROR at line 4"
    assert page.driver.execute_script("return window.injected") is None


def test_the_page_can_neither_parse_markup_nor_call_elsewhere(page):
    loaded = page.driver.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    origin = page.driver.execute_script("return location.origin")
    assert loaded and all(url.startswith(f"{origin}/") for url in loaded)

    with pytest.raises(JavascriptException, match="TrustedHTML"):
        page.driver.execute_script("document.body.innerHTML = '<b>bold</b>'")
    # A live server, under a name that the consortium does not list.
    elsewhere = origin.replace("127.0.0.1", "localhost")
    call = "fetch(arguments[0], {mode: 'no-cors'}).then(() => 'sent', () => 'blocked').then(arguments[1])"
    assert page.driver.execute_async_script(call, f"{elsewhere}/health") == "blocked"
    heard = []
    eventually(lambda: heard.extend(page.complaints()) or "connect-src" in " ".join(heard), 60, "the browser's report")


def test_a_running_job_shows_progress_and_why_it_waits(page, client, named):
    job = client.submit(DESCENT, {"iterations": 15_000})
    page.visit(f"#/jobs/{job.id}")
    before = page.find(".progress .note", "round trip").text
    eventually(lambda: page.texts(".progress .note") not in ([], [before]), 60, "progress")

    named.command("cut", "west")
    try:
        page.find(".held", "Waiting for west")
        page.visit("#/sites")
        page.find(".tile", "2 of 3\nmissing west")
        page.visit(f"#/jobs/{job.id}")
        page.find(".title button", "Cancel").click()
        page.find(".title .badge", "cancelled")
    finally:
        named.command("heal", "west")


def test_a_share_is_shown_only_where_the_plan_knows_the_count_and_lines_appear_at_once(page, client, named):
    talking = DESCENT.replace("  w = w -", '  print("iteration " + i + ": " + sum(g) / 1e9)\n  w = w -')
    open_ended = talking.replace("for (i in 1:$iterations) {", "i = 0\nwhile (sum(w) < 1e9) {\n  i = i + 1")
    for script, is_known in (talking, True), (open_ended, False):
        job = client.submit(script, {"iterations": 1500}, force={"loops": "step"})
        assert job.plan.trips_are_known == is_known
        page.visit(f"#/jobs/{job.id}")
        page.find(".progress .note", "left" if is_known else "not known how much is left")
        page.find(".printed pre", "? iteration")
        assert bool(page.all(".progress .meter")) == is_known
        job.cancel()


def test_a_failed_job_keeps_the_lines_that_it_had_reached(page, client):
    script = """
        total = sum(read("loans")[, 5])
        print("reached " + (total > 0))
        if (total > 0) { stop("too much") } else { print("the other arm") }
        print("beyond")"""
    job = client.submit(script)
    with pytest.raises(errors.ScriptError, match="too much"):
        job.result()
    assert job.status().printed == ("? reached TRUE",)
    page.visit(f"#/jobs/{job.id}")
    page.find(".printed pre", "? reached TRUE")


def test_older_jobs_can_be_shown(page, client):
    for number in range(41):
        client.run(f"print({number})")
    page.find(".lede", "Your latest 40")
    page.find("button.older").click()
    eventually(lambda: len(page.all("a.job")) > 40, 60, "the older jobs")


def test_a_job_that_lacked_a_site_is_resumed(page, client, named):
    job = client.submit(DESCENT, {"iterations": 15_000}, wait_for_sites=1)
    eventually(lambda: job.status().stats["round_trips"] > 1, 60, "progress")
    page.visit(f"#/jobs/{job.id}")
    named.command("cut", "west")
    try:
        Select(page.find(".resume select")).select_by_visible_text("for an hour")
        page.find(".resume button", "Resume").click()
        page.find(".held", "Waiting for west")
        page.find("dd", job.id)
        with named.analyst() as api:
            assert api.job(job.resume().id)["wait_for_sites"] == 3600
        page.find(".title button", "Cancel").click()
        page.find(".title .badge", "cancelled")
    finally:
        named.command("heal", "west")


def test_the_federation_map_is_to_scale(page):
    page.find("nav a", "Data").click()
    page.find(".range", "north")
    heights = np.array([block.rect["height"] for block in page.all(".strip:first-child .range")])
    assert np.allclose(heights / heights.sum(), np.array(list(SPLIT.values())) / len(LOANS), atol=0.01)
    assert set(LOANS.columns) <= set(page.texts(".columns li"))


def test_it_shows_nothing_without_the_owners_token(page, client, named):
    result = client.run('write(1, "one")')
    page.find("#sign-out").click()
    page.sign_in("guess")
    page.find(".problem", "unknown")
    page.sign_in(named.description["tokens"]["analyst-002"])
    page.find(".empty", "None yet")
    page.visit(f"#/jobs/{result.job_id}")
    page.find(".empty", "no such job")


def test_a_sign_in_that_expires_takes_an_open_page_away_until_the_next(page, named):
    def grant(token, expiry):
        for file in named.folder.glob("nodes/*/keys/tokens.sha256"):
            others = [line for line in file.read_text().splitlines() if " visitor " not in line]
            draft = file.with_suffix(".draft")
            draft.write_text("\n".join([*others, f"{sha256(token.encode()).hexdigest()} visitor {expiry}", ""]))
            draft.replace(file)

    grant("first", "2999-01-01T00:00:00Z")
    page.find("#sign-out").click()
    page.sign_in("first")
    page.find("h1", "Jobs")
    page.visit("#/data")
    page.find(".range", "north")

    grant("first", "2001-01-01T00:00:00Z")
    page.find(".problem", "expired")
    assert page.all(".range") == []
    assert page.driver.execute_script("return sessionStorage.getItem('token')") is None

    grant("second", "2999-01-01T00:00:00Z")
    page.sign_in("second")
    page.find(".range", "north")


def test_every_coordinator_serves_the_console_by_itself(page, named, directions):
    page.find("#sign-out").click()
    for api in named.description["api"]:
        page.driver.get(f"{api}/#/sites")
        page.sign_in(directions[1])
        page.find("td", "north")
        asked = page.driver.execute_script("return performance.getEntriesByType('resource').map((each) => each.name)")
        assert page.driver.current_url == f"{api}/#/sites" and all(url.startswith(api) for url in asked)


def test_an_operator_steers_anothers_job_in_the_console_and_by_command(page, named):
    def listed():
        return json.loads(command("operator", "jobs", "--json", "--of", "analyst-002", "--dir", named.folder).stdout)

    with named.analyst(2) as other:
        job = other.submit(DESCENT, {"iterations": 10_000}, force={"loops": "step"}).body["id"]
        command("operator", "priority", -3, "--of", "analyst-002", "--dir", named.folder)
        page.find("nav a", "All jobs").click()
        page.find(f"select[data-path*='{job}'][data-priority='-3']").send_keys("7")
        page.find(f"select[data-path*='{job}'][data-priority='7']")
        assert listed()["priorities"] == {"analyst-002": -3}

        page.find(f"button[data-path*='{job}']").click()
        assert other.wait(job)["error"]["message"] == "an operator cancelled the job"
        command("operator", "cancel", job, "--dir", named.folder)


@contextmanager
def offline(page):
    page.driver.set_network_conditions(offline=True, latency=0, throughput=0)
    try:
        yield
    finally:
        page.driver.delete_network_conditions()


def test_cancel_ends_the_job_that_was_under_the_pointer(page, named):
    with named.analyst(3) as other:
        first, aimed, last = (
            other.submit(DESCENT, {"iterations": 10_000}, force={"loops": "step"}).body["id"] for _ in range(3)
        )
        page.visit("#/operator")
        page.find(f"button[data-path*='{last}']")
        ActionChains(page.driver).move_to_element(page.find(f"button[data-path*='{aimed}']")).perform()
        other.request("DELETE", f"/v1/jobs/{first}")
        eventually(lambda: not page.all(f"button:enabled[data-path*='{first}']"), 60, "the refresh")

        ActionChains(page.driver).click().perform()

        page.find(".outcome", f"analyst-003's job {aimed}: ended")
        assert other.request("DELETE", f"/v1/jobs/{last}").body["error"]["message"] == "the job was cancelled"


def test_a_warning_moves_no_control(page, client):
    job = client.submit(DESCENT, {"iterations": 15_000})
    page.visit("#/operator")
    cancel = page.find(f"button[data-path*='{job.id}']")
    ActionChains(page.driver).move_to_element(cancel).perform()
    before = cancel.rect
    with offline(page):
        page.find("#trouble", "out of date")
        assert cancel.rect["y"] == before["y"]
    job.cancel()


def test_a_control_that_fails_says_so_and_shows_what_holds(page, client):
    job = client.submit(DESCENT, {"iterations": 15_000})
    page.visit("#/operator")
    menu = page.find(f"select[data-path*='{job.id}']")
    with offline(page):
        for priority in "75":
            Select(menu).select_by_visible_text(priority)
            page.find(".problem", "That may not have been done")
            eventually(lambda: menu.get_property("value") == "0", 60, "the menu to go back")

    page.visit(f"#/jobs/{job.id}")
    cancel = page.find(".title button", "Cancel")
    with offline(page):
        page.find("#trouble", "out of date")
        cancel.click()
        page.find(".problem", "may not have been cancelled")
    job.cancel()


def test_arrow_keys_on_a_priority_lose_no_step_on_a_slow_link(page, client, named):
    job = client.submit(DESCENT, {"iterations": 15_000})
    page.visit("#/operator")
    menu = f"select[data-path*='{job.id}']"
    page.driver.execute_script("arguments[0].focus()", page.find(menu))
    page.driver.set_network_conditions(latency=900, throughput=0)
    try:
        keys = ActionChains(page.driver)
        for _ in range(8):
            keys.send_keys(Keys.ARROW_UP).pause(0.6)
        keys.perform()
        assert page.find(menu).get_property("value") == "8"
        page.find(f"{menu}[data-priority='8']")
        later = client.submit(DESCENT, {"iterations": 15_000})
        page.find(f"select[data-path*='{later.id}']")
    finally:
        page.driver.delete_network_conditions()
    listed = json.loads(command("operator", "jobs", "--json", "--dir", named.folder).stdout)["jobs"]
    assert [each["priority"] for each in listed if each["id"] == job.id] == [8]
    assert page.driver.switch_to.active_element == page.find(menu)
    job.cancel()
    later.cancel()


def edit_replies(page, path, statements):
    """Until the next test, the JavaScript may change the `body` of each reply to a `url` with that path. `calls` counts them."""
    page.driver.execute_script(f"""const real = fetch;
        let calls = 0;
        window.fetch = async (...call) => {{
            const [url, reply] = [new URL(call[0]), await real(...call)];
            if (url.pathname !== "/v1{path}" || !reply.ok) return reply;
            const body = await reply.json();
            calls++;
            {statements};
            return Response.json(body, {{headers: reply.headers}});
        }};""")


def test_a_result_and_a_dataset_show_their_dates(page, client):
    job = client.without("west").run('write(mean(read("loans")[, 5]), "mean")').job_id
    edit_replies(page, f"/jobs/{job}", 'Object.assign(body, {as_of: {north: "2024-12-31"}, newer_rows_at: ["north"]})')
    edit_replies(page, "/datasets", 'body.datasets.forEach((each) => (each.federation_map[0].as_of = {all: "2025-03-31"}))')

    page.visit(f"#/jobs/{job}")
    page.find(".title .note", "Without west")
    assert {"2024-12-31", "no stated date"} <= set(page.texts("dd"))
    page.find("p.note", "newer rows at north")
    page.visit("#/data")
    page.find(".columns summary").click()
    page.find(".columns .dates", "2025-03-31 at north")


def test_an_operator_can_reach_more_than_200_jobs(page):
    burst = """const job = {analyst: "ada", state: "QUEUED", priority: 0, memory_bytes: 0, accepted_at: "2025-01-01T00:00:00Z"};
        body.jobs = Array.from({length: Math.min(201, url.searchParams.get("limit"))}, (_, at) => ({...job, id: `job-${at + 1}`}))"""
    edit_replies(page, "/operator/jobs", burst)
    page.visit("#/operator")

    page.find("button.newer").click()

    page.find("button[data-path$='job-201']", "Cancel")


def test_one_row_is_not_labelled_with_the_names_of_rows(page, client):
    job = client.run('write(matrix(1, rows=2, cols=3), "means")').job_id
    edit_replies(page, f"/jobs/{job}/outputs/-", 'body.row_names = ["", "(not finite)"]')
    page.visit(f"#/jobs/{job}")

    page.find(".vector")
    assert page.texts(".vector .note") == ["1", "2", "3"]


def test_the_list_is_held_still_under_the_focus_and_says_so(page, client):
    focused = client.run("print(1)").job_id
    page.find("h1").click()
    page.driver.execute_script("arguments[0].focus()", page.find(f"a.job[href$='{focused}']"))
    page.find(".lede", "Held still")
    edit_replies(page, "/jobs", "window.refreshes = calls")

    client.run("print(2)")
    seen = page.driver.execute_script("return window.refreshes ?? 0")
    eventually(lambda: page.driver.execute_script("return window.refreshes ?? 0") > seen + 2, 90, "two refreshes")

    assert page.driver.switch_to.active_element.get_attribute("href").endswith(focused)


def show_as_running(page, client, changes):
    job = client.run("print(1)").job_id
    edit_replies(page, f"/jobs/{job}/plan", "body.trips_are_known = true; body.estimate.round_trips = 15000")
    edit_replies(page, f"/jobs/{job}", f'body.state = "RUNNING"; delete body.ended_at; {changes}')
    page.visit(f"#/jobs/{job}")


@known_issue("CO2: the time left counts a job's wait as its pace", symptom="for 100 round trips at each refresh")
def test_the_time_left_follows_the_pace_since_a_wait(page, client):
    waited_for_a_day = "body.started_at = new Date(Date.parse(body.accepted_at) - 864e5).toISOString()"
    show_as_running(page, client, f"{waited_for_a_day}; body.stats.round_trips = Math.min(100 * calls, 7000)")

    said = page.find(".progress .note", "about").text

    assert not re.search(r"\d (h|d)", said), f"'{said}' for 100 round trips at each refresh"


@known_issue("CO6: the plan of a long loop counts only the iterations that were rehearsed", symptom="2,000 times")
def test_a_plan_counts_all_the_iterations_of_a_long_loop(page, client):
    job = client.submit(DESCENT, {"iterations": 9000}, force={"loops": "step"})
    job.cancel()
    page.visit(f"#/jobs/{job.id}")

    said = page.find(".step.combine", "times").text

    assert "9,000 times" in said, said


@known_issue("CO8: a running job's newest lines are scrolled out of sight", symptom="out of sight")
def test_the_newest_printed_line_is_in_sight(page, client):
    show_as_running(page, client, "body.printed = Array.from({length: 100}, (_, at) => `? iteration ${at + 1}`)")

    lines = page.find(".printed pre", "iteration 1")

    hidden = page.driver.execute_script("const [e] = arguments; return e.scrollHeight - e.scrollTop - e.clientHeight", lines)
    assert hidden < 5, "the last line is out of sight"


@known_issue("CO9: a refused job shows lines that it printed after the faulty one", symptom="beyond")
def test_a_refused_job_shows_no_line_from_after_the_refusal(page, client):
    job = client.submit('x = read("loans")[, 5]\ntotal = sum(x * (x > 0.85))\nprint("beyond")\nwrite(total, "total")')
    page.visit(f"#/jobs/{job.id}")

    page.find(".error h2", "at line 2")

    assert page.texts(".printed pre") == [], page.texts(".printed pre")


def test_a_site_that_is_too_small_for_a_label_is_named_beneath_the_map(page):
    edit_replies(page, "/datasets", "body.datasets.forEach((dataset) => (dataset.federation_map[0].rows = 7))")
    page.visit("#/data")
    page.find(".small-sites", "north has 7 rows")


def test_a_vectors_names_do_not_cover_its_numbers(page, client):
    page.visit("#/jobs/" + client.run('write(colMeans(read("loans")), "means")').job_id)
    page.find(".vector")

    overflowing = "return [...document.querySelectorAll('.vector span *')].filter(e => e.scrollWidth > e.clientWidth)"
    assert page.driver.execute_script(overflowing) == []


def test_an_output_opens_whatever_its_name(page, client):
    result = client.run('write(11, "."); write(22, ".."); write(33, "../a b+c?%2F")')
    page.visit(f"#/jobs/{result.job_id}")

    for value in "11", "22", "33":
        page.find(".vector code", value)
    assert [result[name].item() for name in (".", "..")] == [11, 22]


def test_a_phone_shows_states_and_controls_without_scrolling_sideways(page, client):
    job = client.submit(DESCENT, {"iterations": 15_000})
    phone = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    beyond_the_edge = """return [...document.querySelectorAll('.badge, select, button, nav a')]
        .filter(element => element.getBoundingClientRect().right > 360).map(element => element.outerHTML)"""
    pages = {"#/operator": "td button", "#/jobs": "a.job", f"#/jobs/{job.id}": ".title button"}
    try:
        for fragment, shown in pages.items():
            page.visit(fragment)
            page.find(shown)
            assert page.driver.execute_script(beyond_the_edge) == []
    finally:
        page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
        job.cancel()


def test_a_browser_that_trusts_another_authority_does_not_open_it(directions, tmp_path):
    command("authority", "create", tmp_path / "other")
    stranger = Browser(tmp_path, authority=tmp_path / "other" / "ca.pem")
    try:
        with suppress(WebDriverException):
            stranger.driver.get(directions[0])
        stranger.find("body", "ERR_CERT_AUTHORITY_INVALID")
    finally:
        stranger.driver.quit()


def test_the_data_page_warns_within_seconds_when_no_answer_comes(page):
    page.visit("#/data")
    page.find(".range", "north")
    page.driver.set_network_conditions(latency=10_000, throughput=0)
    try:
        page.find("#trouble", "has not answered yet")
    finally:
        page.driver.delete_network_conditions()


def test_a_reload_after_a_change_of_leader_keeps_the_sign_in(page, named):
    deposed = named.leader()
    named.kill(deposed)
    eventually(named.leader, 120, "a new leader")
    named.command("start", deposed)
    origin = page.driver.execute_script("return location.origin")
    eventually(lambda: leader_known_to(origin, named), 120, "the old leader to follow the new")

    page.driver.refresh()
    page.find("h1", "Jobs")
    assert page.all("#token") == []


def leader_known_to(api, cluster):
    direct = urllib.request.build_opener(ProxyHandler({}), HTTPSHandler(context=cluster.trust))
    try:
        direct.open(f"{api}/health", timeout=10).close()
    except HTTPError as follower:
        return json.load(follower).get("leader")
    except OSError:
        return None


def test_the_page_outlives_the_coordinator_that_served_it(page, client, named):
    """Last, since it leaves the cluster without a leader."""
    job = client.submit(DESCENT, {"iterations": 15_000})
    page.visit(f"#/jobs/{job.id}")
    page.find(".progress .note", "round trip")

    named.kill(named.leader())
    trips = job.status().stats["round_trips"]
    eventually(lambda: job.status().stats["round_trips"] > trips + 20, 120, "a new leader to carry on")
    page.find(".title button", "Cancel").click()
    page.find(".title .badge", "cancelled")
    assert page.all("#token") == []

    named.kill(named.leader())
    page.visit("#/sites")
    page.find("#trouble", "out of date")
    origin = page.driver.execute_script("return location.origin")
    assert set(page.texts("#trouble a")) == set(named.description["api"]) - {origin}

// One job: how far it is, what came of it, its plan and its script.

import { call, jobPath } from "./api.js";
import { badge, fill, html, panel, table, tile } from "./dom.js";
import { bytes, count, duration, memory, moment, plural } from "./format.js";
import { planGraph } from "./graph.js";
import { hasEnded, progress, secondsRun, stateBadge, title } from "./progress.js";
import { lastLinesPanel, resultPanel } from "./result.js";

const LINES_AROUND_AN_ERROR = 2;
const WAITS = { "as before": "", "for an hour": 3600, "for a day": 86400 };

export function jobView(region, id) {
  const [summary, outcome, planned, record] = [html("div"), html("div"), html("div"), html("div")];
  const problem = html("p.problem", { role: "alert", hidden: "" });
  region.append(summary, problem, outcome, planned, record);
  let plan;

  async function cancel() {
    const failure = await call(jobPath(id), "DELETE").then(() => null, (refusal) => refusal);
    problem.textContent = failure && `The job may not have been cancelled: ${failure.message}. Try again.`;
    problem.hidden = !failure;
  }

  async function resume(seconds) {
    try {
      const next = await call(`${jobPath(id)}/resume${seconds && `?wait_for_sites=${seconds}`}`, "POST");
      location.hash = `#${jobPath(next.id)}`;
    } catch (failure) {
      problem.textContent = `The job may not have been resumed: ${failure.message}. Try again.`;
      problem.hidden = false;
    }
  }

  return async () => {
    const job = await call(jobPath(id));
    if (!plan) {
      plan = await call(`${jobPath(id)}/plan`);
      fill(planned, planPanel(plan, job), plan.choices.length > 0 && choicesPanel(plan));
    }
    fill(summary, heading(job, cancel), !hasEnded(job) && progress(job, plan), costs(job, plan.estimate));
    fill(outcome, job.error && errorPanel(job, resume), job.state === "COMPLETED" ? resultPanel(job) : lastLinesPanel(job));
    fill(record, html("div.pair", panel("Script", "", listing(job, 1, Infinity)), provenancePanel(job)));
    problem.hidden ||= hasEnded(job);
    return !hasEnded(job);
  };
}

function heading(job, cancel) {
  return html(
    "div.title",
    html("h1", title(job)),
    stateBadge(job),
    job.sites?.length > 0 && html("span.note", `Only ${job.sites.join(", ")}`),
    job.without?.length > 0 && html("span.note", `Without ${job.without.join(", ")}`),
    !hasEnded(job) && html("button", { click: cancel }, "Cancel"),
  );
}

function costs(job, estimate) {
  const errors = Object.values(job.estimated_error);
  return html(
    "div.tiles",
    tile("Round trips", count(job.stats.round_trips), `estimated ${count(estimate.round_trips)}`),
    tile("From the sites", bytes(job.stats.bytes_from_sites), `estimated ${bytes(estimate.bytes_from_sites)}`),
    tile("To the sites", bytes(job.stats.bytes_to_sites), `estimated ${bytes(estimate.bytes_to_sites)}`),
    tile("Time", duration(secondsRun(job)), `estimated ${duration(estimate.seconds)}`),
    tile(
      "Estimated error",
      errors.length ? Math.max(...errors).toExponential(1) : "–",
      `tolerance ${job.tolerance.toExponential()}`,
    ),
  );
}

function errorPanel(job, resume) {
  const { code, message, line, hint } = job.error;
  return html(
    "section.panel.error",
    html("h2", html("code.problem", code), line > 0 && ` at line ${line}`),
    html("p.message", message),
    line > 0 && listing(job, line - LINES_AROUND_AN_ERROR, line + LINES_AROUND_AN_ERROR),
    hint && html("p.hint", hint),
    job.resumable && resumeControl(resume),
    job.resumed_as && html("p", html("a", { href: `#${jobPath(job.resumed_as)}` }, "It has been resumed.")),
  );
}

function resumeControl(resume) {
  const waits = html(
    "select",
    Object.entries(WAITS).map(([name, seconds]) => html("option", { value: String(seconds) }, name)),
  );
  return html(
    "p.resume",
    html("button", { click: () => resume(waits.value) }, "Resume"),
    html("label", " and wait for its sites ", waits),
  );
}

function listing(job, first, last) {
  const lines = job.script
    .trimEnd()
    .split("\n")
    .map((text, index) => ({ text, number: index + 1 }));
  const row = ({ text, number }) =>
    html(
      number === job.error?.line ? "div.faulty" : /^\s*#/.test(text) ? "div.comment" : "div",
      html("span.line-number", number),
      html("code", text),
    );
  return html("div.listing", lines.filter(({ number }) => number >= first && number <= last).map(row));
}

function planPanel(plan, job) {
  return panel(
    "Plan",
    "Rows stay on the left. Only aggregates cross to the right. Point at a step to trace it.",
    plan.operators.length ? planGraph(plan.operators, job.script) : html("p.empty", "It needs no data."),
  );
}

function choicesPanel(plan) {
  const headings = ["Alternative", ">Round trips", ">From the sites", ">To the sites", ">Passes", ">Memory", ">Time"];
  const row = ({ name, chosen, estimate }) => [
    html("span", html("code", name), " ", chosen && badge("chosen", "chosen")),
    count(estimate.round_trips),
    bytes(estimate.bytes_from_sites),
    bytes(estimate.bytes_to_sites),
    count(estimate.passes),
    memory(estimate.memory_bytes),
    duration(estimate.seconds),
  ];
  const choice = ({ line, subject, alternatives }) => [
    html("h3", `Line ${line}: ${subject}`),
    table(headings, alternatives.map(row)),
  ];
  return html(
    "details.panel.choices",
    html(
      "summary",
      html("h2", "Alternatives"),
      html("span.note", `The planner made ${plural(plan.choices.length, "choice")}.`),
    ),
    plan.choices.map(choice),
  );
}

function provenancePanel(job) {
  const facts = (pairs) =>
    html(
      "dl",
      pairs.map(([name, value]) => [html("dt", name), html("dd", html("code", value))]),
    );
  const args = Object.entries(job.args).map(([name, value]) => [`$${name}`, String(value)]);
  const versions = Object.entries(job.versions);
  const dates = versions.map(([site]) => [site, job.as_of?.[site] ?? "no stated date"]);
  return panel(
    "Provenance",
    "",
    facts([
      ["Job", job.id],
      ...(job.resumes ? [["Resumes", job.resumes]] : []),
      ["Attempt", job.attempt],
      ["Submitted", moment(job.accepted_at)],
      ["Waits for a site", duration(job.wait_for_sites)],
      ...args,
    ]),
    versions.length > 0 && [html("h3", "The version of each site's data"), facts(versions)],
    Object.keys(job.as_of ?? {}).length > 0 && [html("h3", "Rows as of"), facts(dates)],
    job.newer_rows_at?.length > 0 &&
      html("p.note", `There are newer rows at ${job.newer_rows_at.join(", ")}, which this job did not read.`),
  );
}

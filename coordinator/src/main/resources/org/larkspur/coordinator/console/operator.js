// Everyone's unfinished jobs, for an operator.

import { call, jobPath } from "./api.js";
import { badge, fill, html, panel, table } from "./dom.js";
import { memory, moment } from "./format.js";
import { stateBadge } from "./progress.js";

const LISTED = 200;
const MOST_LISTED = 10_000;
const PRIORITIES = Array.from({ length: 19 }, (_, index) => 9 - index);
const HEADINGS = ["Job", "Analyst", "State", ">Memory", ">Submitted", "Priority", ""];

export function operatorView(region) {
  const [lede, jobList, analystList] = [html("p.lede"), html("div"), html("div")];
  const outcome = html("p.outcome", { role: "alert" });
  const showMore = () => (listed = Math.min(2 * listed, MOST_LISTED));
  const more = html("p", { hidden: "" }, html("button.newer", { click: showMore }, "Show newer jobs"));
  region.append(html("h1", "All jobs"), lede, jobList, more, analystList, outcome);
  let listed = LISTED;
  let jobsShown = [];
  let analystsShown = [];
  const sending = new Set();
  let changes = 0;

  // A refresh keeps a row's listeners, so each control reads its path and its subject from its own attributes.
  async function act(control, method, body, done) {
    const { path, subject } = control.dataset;
    try {
      report(`${subject}: ${done(await call(`/operator${path}`, method, body))}.`, false);
      return true;
    } catch (failure) {
      // Without an answer, it may be only the reply that was lost.
      const verdict = (failure.code ?? "UNAVAILABLE") === "UNAVAILABLE" ? "may not have been" : "was not";
      report(`That ${verdict} done: ${failure.message}. It was for ${subject}.`, true);
      return false;
    }
  }

  function report(text, failed) {
    outcome.textContent = text;
    outcome.classList.toggle("problem", failed);
  }

  // One call at a time, since a later step could overtake an earlier one. Steps that are made meanwhile go as one.
  async function setPriority({ target }) {
    if (sending.has(target)) return;
    sending.add(target);
    let sent;
    while (sent !== target.value) {
      sent = target.value;
      const priority = Number(sent);
      if (await act(target, "PUT", { priority }, () => `priority ${priority}`)) target.dataset.priority = sent;
      else sent = target.value = target.dataset.priority;
    }
    sending.delete(target);
    changes++;
  }

  /** A finger does not hover, so it cannot have held the list still. */
  function cancel({ target, pointerType }) {
    if (pointerType === "touch" && !confirm(`Cancel ${target.dataset.subject}?`)) return;
    act(target, "DELETE", undefined, (job) => (job.state === "COMPLETED" ? "it had completed already" : "ended"));
  }

  function priorityChoice(path, current, subject) {
    const attributes = { "data-path": `${path}/priority`, "data-priority": current, "data-subject": subject };
    const menu = html(
      "select",
      { ...attributes, "aria-label": `Priority of ${subject}`, change: setPriority },
      PRIORITIES.map((priority) => html("option", priority)),
    );
    menu.value = current;
    return menu;
  }

  function jobRow(job) {
    const subject = `${job.analyst}'s job ${job.id}`;
    const controls = [
      priorityChoice(jobPath(job.id), job.priority, subject),
      html("button", { "data-path": jobPath(job.id), "data-subject": subject, click: cancel }, "Cancel"),
    ];
    controls.forEach((control) => (control.disabled = job.hasLeft));
    const state = [stateBadge(job), job.waiting_for && html("span.note", ` for ${job.waiting_for}`)];
    const figures = [memory(job.memory_bytes), moment(job.accepted_at)];
    return [html("code", job.id), job.analyst, job.hasLeft ? badge("", "ended") : state, ...figures, ...controls];
  }

  /** Each job keeps its row, even if it has ended. */
  function inPlace(jobs, withNewOnes) {
    const rows = new Map(jobsShown.map((job) => [job.id, { ...job, hasLeft: true }]));
    jobs.filter((job) => withNewOnes || rows.has(job.id)).forEach((job) => rows.set(job.id, job));
    return [...rows.values()];
  }

  const isInUse = (list) => list.querySelector("table:hover, table:focus-within") !== null;

  // No row moves while the pointer or the focus is in its table. The analysts lie below the jobs, and would move with them.
  return async () => {
    const changesBefore = changes;
    const limit = listed;
    const { jobs, priorities } = await call(`/operator/jobs?limit=${limit}`);
    // A list that is older than a step would take that step back.
    if (sending.size > 0 || changes !== changesBefore) return true;
    const given = new Map(Object.entries(priorities));
    jobsShown = isInUse(region) ? inPlace(jobs, !isInUse(analystList) && jobsShown.length < 2 * limit) : jobs;
    if (!isInUse(analystList)) {
      analystsShown = [...new Set([...jobsShown.map((job) => job.analyst), ...given.keys()])].sort();
    }
    const analystRows = analystsShown.map((name) => [name, priorityChoice(`/analysts/${name}`, given.get(name) ?? 0, name)]);
    lede.textContent = isInUse(region)
      ? "Held still while you use it."
      : jobs.length === limit
        ? `The oldest ${limit} that have not ended.`
        : "Those that have not ended.";
    if (!isInUse(analystList)) more.hidden = jobs.length < limit || limit === MOST_LISTED;
    fill(jobList, html("section.panel.steady", jobsShown.length ? table(HEADINGS, jobsShown.map(jobRow)) : html("p.empty", "None just now.")));
    fill(
      analystList,
      analystRows.length > 0 &&
        panel("Analysts", "A job has its analyst's priority, unless it has its own.", table(["Analyst", "Priority"], analystRows)),
    );
    return true;
  };
}

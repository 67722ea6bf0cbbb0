// Everyone's unfinished jobs, for an operator.

import { call, jobPath } from "./api.js";
import { fill, html, panel, table } from "./dom.js";
import { memory, moment } from "./format.js";
import { stateBadge } from "./progress.js";

const LISTED = 200;
const PRIORITIES = Array.from({ length: 19 }, (_, index) => 9 - index);

export function operatorView(region) {
  let problem = null;

  // A refresh keeps a row's listeners, so each control reads its path from its own attribute.
  async function act({ target }, method, body) {
    const failure = await call(`/operator${target.dataset.path}`, method, body).then(() => null, (refusal) => refusal);
    problem = failure && `That was not done: ${failure.message}.`;
  }

  function priorityChoice(path, current, label) {
    const change = (event) => act(event, "PUT", { priority: Number(event.target.value) });
    return html(
      "select",
      { "data-path": `${path}/priority`, "data-priority": current, "aria-label": label, change },
      PRIORITIES.map((priority) => html("option", priority === current ? { selected: "" } : {}, priority)),
    );
  }

  const jobRow = (job) => [
    html("code", job.id),
    job.analyst,
    [stateBadge(job), job.waiting_for && html("span.note", ` for ${job.waiting_for}`)],
    memory(job.memory_bytes),
    moment(job.accepted_at),
    priorityChoice(jobPath(job.id), job.priority, "The job's priority"),
    html("button", { "data-path": jobPath(job.id), click: (event) => act(event, "DELETE") }, "Cancel"),
  ];

  return async () => {
    const { jobs, priorities } = await call(`/operator/jobs?limit=${LISTED}`);
    const analysts = new Map([...jobs.map((job) => [job.analyst, 0]), ...Object.entries(priorities)]);
    const analystRows = [...analysts]
      .sort()
      .map(([name, priority]) => [name, priorityChoice(`/analysts/${name}`, priority, `Priority of ${name}`)]);
    const headings = ["Job", "Analyst", "State", ">Memory", ">Submitted", "Priority", ""];
    fill(
      region,
      html("h1", "All jobs"),
      html("p.lede", jobs.length === LISTED ? `The oldest ${LISTED} that have not ended.` : "Those that have not ended."),
      problem && html("p.problem", { role: "alert" }, problem),
      html("section.panel", jobs.length ? table(headings, jobs.map(jobRow)) : html("p.empty", "None just now.")),
      analysts.size > 0 &&
        panel("Analysts", "A job has its analyst's priority, unless it has its own.", table(["Analyst", "Priority"], analystRows)),
    );
    return true;
  };
}

// What the list of jobs and a job's own page both say about it.

import { badge, html, meter } from "./dom.js";
import { count, plural } from "./format.js";

/** A script has no name, so the first sentence of its first line stands in. */
export function title(job) {
  const first = job.script.split("\n").find((line) => /\w/.test(line)) ?? "An empty script";
  return first
    .replace(/^\s*(#|\/\*)+/, "")
    .split(/\.(?:\s|$)/)[0]
    .trim()
    .slice(0, 160);
}

export function hasEnded(job) {
  return job.state === "COMPLETED" || job.state === "FAILED";
}

export function stateBadge(job) {
  const state = job.error?.code === "CANCELLED" ? "cancelled" : job.waiting_for ? "waiting" : job.state.toLowerCase();
  return badge(state, state);
}

export function secondsRun(job) {
  const end = job.ended_at ? Date.parse(job.ended_at) : Date.now();
  return job.started_at ? Math.max(0, end - Date.parse(job.started_at)) / 1000 : 0;
}

/** The plan only guesses the length of a loop that ends on the data, so a job may outrun it. */
export function progress(job, plan) {
  const made = job.stats.round_trips;
  const expected = plan.estimate.round_trips;
  const text = `round trip ${count(made)}${made <= expected ? ` of about ${count(expected)}` : ""}`;
  return html(
    "div.progress",
    meter(Math.min(0.97, made / expected), text),
    job.waiting_for ? html("span.held", `Waiting for ${job.waiting_for}`) : html("span.note", text),
  );
}

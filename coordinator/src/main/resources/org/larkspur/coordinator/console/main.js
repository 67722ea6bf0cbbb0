// Picks the view for the address, and keeps it fresh.
// A view takes its region of the page and returns a function that refreshes it, which returns whether to go on.

import { call, otherCoordinators, Refusal, session } from "./api.js";
import { dataView } from "./data.js";
import { html } from "./dom.js";
import { jobView } from "./job.js";
import { jobsView } from "./jobs.js";
import { operatorView } from "./operator.js";
import { sitesView } from "./sites.js";

const REFRESH_MILLIS = 1000;
const PATIENCE_MILLIS = 3000;
const SECTIONS = new Map(Object.entries({ sites: sitesView, data: dataView, operator: operatorView }));

const main = document.querySelector("main");
const nav = document.querySelector("nav");
const trouble = document.querySelector("#trouble");

async function show() {
  trouble.hidden = true;
  nav.hidden = !session.token();
  if (!session.token()) return signIn();

  const [, section = "jobs", id] = location.hash.split("/");
  nav.querySelectorAll("a").forEach((link) => (link.ariaCurrent = link.hash === `#/${section}` ? "page" : null));
  const view = SECTIONS.get(section) ?? (id ? jobView : jobsView);
  const region = html("div");
  main.replaceChildren(region);
  offerAllJobs(region);
  const refresh = view(region, id);
  while (region.isConnected && (document.hidden || (await attempt(refresh, region)))) {
    await new Promise((resume) => setTimeout(resume, REFRESH_MILLIS));
  }
}

async function offerAllJobs(region) {
  const failure = await call("/operator/jobs?limit=0").then(() => null, (refusal) => refusal);
  if (failure?.code !== "UNAVAILABLE") nav.querySelector('[href="#/operator"]').hidden = failure !== null;
  else if (region.isConnected) setTimeout(offerAllJobs, REFRESH_MILLIS, region);
}

async function attempt(refresh, region) {
  const silence = new Refusal("SLOW", "the coordinator has not answered yet");
  const warning = setTimeout(() => region.isConnected && recover(silence, region), PATIENCE_MILLIS);
  try {
    const again = await refresh();
    trouble.hidden = true;
    return again;
  } catch (failure) {
    if (!(failure instanceof Refusal)) console.error(failure);
    return region.isConnected && recover(failure, region);
  } finally {
    clearTimeout(warning);
  }
}

function recover(failure, region) {
  switch (failure.code) {
    case "UNAUTHORIZED":
      signOut("That token is unknown, expired or revoked.");
      return false;
    case "NOT_FOUND":
      region.replaceChildren(html("p.empty", "You have no such job."));
      return false;
    case "POLICY_DENIED":
      region.replaceChildren(html("p.empty", `You may not see this: ${failure.message}.`));
      return false;
    default:
      trouble.textContent = `What you see may be out of date: ${failure.message}. Trying again.`;
      if (failure.code === "UNAVAILABLE") trouble.append(...waysOut());
      trouble.hidden = false;
      return true;
  }
}

/** A browser that does not trust the consortium's authority cannot call a coordinator that it has never visited. */
function waysOut() {
  return otherCoordinators.flatMap((origin, index) => [
    index ? " or " : " If this lasts, open ",
    html("a", { href: `${origin}/${location.hash}` }, origin),
  ]);
}

function signIn(problem) {
  const token = html("input", { id: "token", type: "password", required: "", pattern: "\\s*[!-~]+\\s*" });
  const submit = (event) => {
    event.preventDefault();
    session.begin(token.value.trim());
    show();
  };
  main.replaceChildren(
    html(
      "form.panel.sign-in",
      { submit },
      html("h1", "Sign in"),
      html("label", { for: "token" }, "Your analyst token"),
      token,
      problem && html("p.problem", { role: "alert" }, problem),
      html("button.primary", "Sign in"),
      html("p.note", "For a local cluster, ", html("code", "larkspur console"), " prints one."),
    ),
  );
  token.focus();
}

function signOut(problem) {
  session.end();
  nav.hidden = true;
  signIn(problem);
}

document.querySelector("#sign-out").addEventListener("click", () => signOut());
addEventListener("hashchange", show);

show();

// Calls to whichever coordinator answers. The token lasts as long as the tab.

export const session = {
  token: () => sessionStorage.getItem("token"),
  begin: (token) => sessionStorage.setItem("token", token),
  end: () => sessionStorage.removeItem("token"),
};

/** Its code is one of the API's. */
export class Refusal extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

const TIMEOUT_MILLIS = 30_000;

const known = await (await fetch("/coordinators", { cache: "no-store" })).json();
export const otherCoordinators = known.coordinators.filter((origin) => origin !== location.origin);
let lastToAnswer = location.origin;
let clockOffset = 0;

/** A job's times are the coordinator's, and the browser's clock may be far off. */
export function coordinatorTime() {
  return Date.now() + clockOffset;
}

/** Asks the one that answered last, then the rest. Every call that the console makes may be repeated. */
export async function call(path, method = "GET", content = undefined) {
  for (const origin of new Set([lastToAnswer, location.origin, ...otherCoordinators])) {
    const reply = await ask(origin, path, method, content);
    if (!reply) continue;
    lastToAnswer = origin;
    // The header counts whole seconds, so a small difference is none.
    const ahead = Date.parse(reply.headers.get("Date")) - Date.now();
    if (Math.abs(ahead - clockOffset) > 2000) clockOffset = ahead;
    const body = await reply.json();
    if (!reply.ok) throw new Refusal(body.error.code, body.error.message);
    return body;
  }
  throw new Refusal("UNAVAILABLE", "no coordinator that this page can reach is ready");
}

/** Null unless it can answer. A redirect is not followed, since the browser would drop the token on the way. */
async function ask(origin, path, method, content) {
  const reply = await fetch(`${origin}/v1${path}`, {
    method,
    body: content && JSON.stringify(content),
    headers: { Authorization: `Bearer ${session.token()}` },
    cache: "no-store",
    redirect: "manual",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(() => null);
  return !reply || reply.type === "opaqueredirect" || reply.status === 503 ? null : reply;
}

export function jobPath(id) {
  return `/jobs/${encodeURIComponent(id)}`;
}

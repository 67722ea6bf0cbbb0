// Calls to the coordinator that served the page. The token lasts as long as the tab.

export const session = {
  token: () => sessionStorage.getItem("token"),
  begin: (token) => sessionStorage.setItem("token", token),
  end: () => sessionStorage.removeItem("token"),
};

/** Its code is one of the API's, or MOVED when another coordinator leads. */
export class Refusal extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

const TIMEOUT_MILLIS = 30_000;

export async function call(path, method = "GET") {
  const reply = await fetch(`/v1${path}`, {
    method,
    headers: { Authorization: `Bearer ${session.token()}` },
    cache: "no-store",
    redirect: "manual",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Refusal("UNAVAILABLE", "this coordinator does not answer");
  });
  if (reply.type === "opaqueredirect") throw new Refusal("MOVED", "another coordinator leads now");
  const body = await reply.json();
  if (!reply.ok) throw new Refusal(body.error.code, body.error.message);
  return body;
}

export function jobPath(id) {
  return `/jobs/${encodeURIComponent(id)}`;
}

// An OpenID provider on this machine, at which any name signs in with any password. Its argument is the port.
// The ID token of a name that begins with brief@ lasts five seconds.

import Provider from "oidc-provider";

const port = Number(process.argv[2]);

new Provider(`http://127.0.0.1:${port}`, {
  clients: [
    {
      client_id: "larkspur",
      token_endpoint_auth_method: "none",
      grant_types: ["urn:ietf:params:oauth:grant-type:device_code", "refresh_token"],
      response_types: [],
    },
  ],
  features: { deviceFlow: { enabled: true } },
  claims: { email: ["email", "email_verified"], profile: [] },
  conformIdTokenClaims: false,
  ttl: { IdToken: (_, token) => (token.available.sub.startsWith("brief@") ? 5 : 3600) },
  findAccount: (_, email) => ({ accountId: email, claims: () => ({ sub: email, email, email_verified: true }) }),
}).listen(port, "127.0.0.1", () => console.log("listening"));

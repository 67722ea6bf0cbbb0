# Sign-in, operators and revocation

Component: operations. Status: current.

**Problem.** A bank will not hand out tokens that never expire, beside its own directory. A stolen key could be shut out only by dropping its site's name. And nobody could see or stop another analyst's jobs.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is the bearer token? | The provider's ID token, which Nimbus checks | Access tokens: their form differs by provider. A session of our own: it must be replicated, and would outlive the person's account |
| Which flow? | The device flow | A redirect to localhost fails in a notebook on a server, where most analysts work |
| How many providers? | A list, each with the names that it may vouch for | One: the members are rivals with directories of their own. Without the names, any of them could sign in as another's analyst or as the operator |
| When is a token renewed? | After a 401, once, under a lock on the file | By its expiry, which needs the client's clock to be right. Without the lock two processes could spend one refresh token twice, and providers take that for theft |
| The provider is down | 503, and the keys are kept for an hour | 401, which would send everyone to sign in at a provider that is down |
| Who is an operator? | A list of names in the settings | A mark in the token file, which would not cover a sign-in |
| What does an operator see? | A view of its own, under routes of its own | The analyst's view with fields taken out: the next field would be shown by default. Error messages can hold results, so they are left out too |
| Where are priorities kept? | In one value of the ledger, from which ended jobs are pruned | In the job's row, which would change the format |
| Revocation | An X.509 list beside `ca.pem`, which Java's and Python's own TLS check | OCSP: the authority is offline. Sending the list through the coordinators: one of them may be what is revoked |

The list is read once, so no resumed TLS session or open link can outlive it. A coordinator restarts itself when it changes, as it does for its sites. It lasts as long as the authority, since a list that
ran out would stop every node. So an older list can be put back by whoever can write that folder, who could also replace `ca.pem`.

**Tests.** `test_sign_in.py` starts npm's `oidc-provider`, and signs in through Chromium, once by the command and once from Python. Each then renews the other's sign-in. No commercial provider was tried.

**Not done.** Priorities do not reach the sites' scans. The console takes a pasted ID token, and has no flow of its own.

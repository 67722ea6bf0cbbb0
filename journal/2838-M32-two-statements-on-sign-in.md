# M32: Two statements on sign-in were not kept

Component: operations. Status: current.

**Found by** an independent model-run check of clients' records against the promises.

- **A provider's keys do not outlast a restart.** The manual promised an hour of service while the provider is down. A revocation during such an outage restarts the coordinators within their processes, and signed-in analysts then got 503.
  Not mended: the keys would have to be stored, and a new leader would have to have fetched them. No answer is wrong, and issued tokens work. The manual now states the limit, which is no fix. There is no test.
- **An ID token is served for a minute after it expires.** That is the library's allowance for clocks, and is kept. The manual now says so.

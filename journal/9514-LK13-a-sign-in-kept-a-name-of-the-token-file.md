# LK13: a sign-in kept a name for which a token was issued later

Component: operations. Status: current.

**Found by** an independent model-run test. Under `"analysts": ["*"]` a provider's user `sam` read the results of another `sam`, whose token the operator issued afterwards.

**Cause.** The token file was consulted only at an account's first sign-in.

**Fix.** It is consulted at every request, as `docs/access.md` says. An operator who means the two to be one person lists the name itself.

**What remains.** The token's holder can read the jobs that were run under that name before. Issuing a token gives its name.

**Test.** `TokensTest.norDoesItKeepANameForWhichATokenIsIssuedLater`.

# K35: tokens lasted for ever, requests outlived them, and a provider could take their names

Component: operations. Status: current.

**Found by** a model-run review of the limits that the manual admitted. [2603](2603-M3-unverified-addresses-signed-in.md) had mended a part.

| How it showed | Fix | Test |
|---|---|---|
| A token without `--days` never expired | It lasts 365 days | `TokenCommandTest` |
| A revoked token's wait lasted up to ten minutes more, and its download ran to the end | `OpenRequest` looks at the token each second of a wait, every 16,384 cells of a download, and after a submission's body | `TokensTest`, but for the submission |
| A provider with `"analysts": ["*"]` could sign anyone in as the operator `ada`, who had a token | A first sign-in gets such a name only if the operator listed it, or its domain | `TokensTest` |
| Another provider, or a new `client_id`, gave a name to whichever account came first | A name that is bound anywhere needs the same issuer and subject, or `subjects` | `TokensTest` |

A token must be missing twice, a second apart, since `cp` empties the file for a moment. An ID token's expiry cuts no download, or a long one could never finish.

**Cost.** A nightly job's token must be issued again each year, or with more days. A move to another provider needs `subjects` for each analyst. Each request for a job's state takes a second virtual thread.

**Left as it is.**

- Jobs go on when a token ends. Replacing a token is a revocation and an issue, and a coordinator may briefly have an old file. Either would cancel days of work, and the revoked token can read none of it.
- `*@bank.example` still covers a token's `ada@bank.example`. The operator gave that provider the domain, and this is how an analyst moves from a token to a sign-in.
- An ID token holds until it expires. Ending it sooner needs a call to the provider for each request, or a logout channel from it.

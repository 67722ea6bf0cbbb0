# M3: An ID token with an unverified address was admitted

Component: operations. Status: current.

Found by an independent model-run test of sign-in.

## How it showed

A token whose `email_verified` was absent, `"False"` or `0` got in, also as an operator. So did a second account with the same address. A request that was waiting for a job when its token was revoked got the job's printed lines,
and a token for two applications was taken without `azp`.

## Cause

`IdTokens` refused only the exact `false`: a check that could not run counted as passed. Nothing tied a name to the provider's subject.

## Fix

- An address needs a claim that proves it, and no claim that does anything else. `names_are_verified` is the operator's word for a provider whose tokens never say.
- `SubjectBindings` keeps in the ledger the subject that first signs in under a name. A follower admits a subject that its own copy has, and sends any other to the leader, so absence at a follower decides nothing.
- A request that has waited shows its token again before it is answered. Both clients renew an ID token on 401.
- A token with several audiences needs `azp`.

An independent model-run test of the fix found that an empty `sub` got 500. It now gets 403.

Moving a name to another account is a setting, `subjects`. A route for operators was rejected: the only operator may be the one who is locked out.

## Cost, and what is left

A first sign-in takes one ledger entry, and needs a leader. A consortium whose provider omits `email_verified` must add the setting. A name is bound on first use, so one that has not signed in since the upgrade, or since the backup that was restored, goes to
whichever verified account comes first. A revoked request gets its 401 when its wait ends, and a download that has begun runs to its end.

## Tests

`TokensTest`: `anAddressNeedsProofOrTheOperatorsWord`, `aNameStaysWithItsFirstAccountUntilTheOperatorMovesIt` and `aWaitThatOutlastsItsTokenGetsNoAnswer`. Its sound token gained `email_verified`.

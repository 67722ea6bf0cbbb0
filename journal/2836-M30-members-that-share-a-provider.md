# M30: Members that share a provider could not sign in

Component: operations. Status: current.

**Found by** an independent model-run check of clients' records against the promises.

**How it showed.** Two members had their own clients at one issuer, as at any hosted provider. `larkspur login` then asked for an issuer that no flag could choose, and Python silently took the last member's client.

**Cause.** The coordinators know a provider by issuer and client, and both clients knew it by issuer alone.

**Fix.** `--client-id` and `client_id=` choose, and are asked for only where there is a choice.

**Test.** `test_members_that_share_a_provider_each_name_their_client`. The failure was seen with the finder's script, and not with this test.

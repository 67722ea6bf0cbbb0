# M9: After an upgrade, a call of the library that was sent again got 409

Component: jobs. Status: current.

**Found by:** an independent model-run test of the upgrade from 0.2.0.

**How it showed.** `library:ridge_cg` was accepted with a `request_id`, the coordinator was upgraded, and the same body got `REQUEST_ID_REUSED`. Its hint would have run the job twice.

**Cause.** The ledger stores a procedure's text and not its name, and a second request was compared with today's text.

**Fix.** A stored script counts as today's procedure if both have the same first line. Storing the name would not have helped the jobs that are stored already.

**Cost.** A procedure must keep its first line. An edited copy that keeps it, sent with the same arguments and id as a later call of the original, is taken for that call.

**Also found.** A call that takes the model of an earlier release's job is refused, since the coordinator vouches only for what today's library made. So at sites that admit only the library every earlier model must be fitted again
before it is validated. Vouching for earlier ones would bring back the fills and bins that the site's rule forbids. The changelog had not said so, and now does.

**Test.** `ApiTest.aCallOfAProcedureGetsItsJobAgainThoughTheTextHasChanged`.

# M31: Copying the tokens refused valid ones

Component: operations. Status: current.

**Found by** an independent model-run check of clients' records against the promises.

**How it showed.** The operator copied the token file into place, as the manual says. In a few of 100 copies an analyst's call ended with 401.

**Cause.** `cp` empties the file before it writes it, and the empty file was taken to revoke everybody.

**Fix.** A reading that would drop or change a token is made again after 250 ms, and that one counts.

**Cost.** Requests wait that long, once, after a revocation. A copy that stalls for longer still refuses them meanwhile, since a revocation must not wait for ever. An independent model-run attempt showed that with a gap of 0.4 s, and the manual now says to rename.

**Test.** `TokenRegistryTest`, which needs the fix's pause and so was not seen to fail.

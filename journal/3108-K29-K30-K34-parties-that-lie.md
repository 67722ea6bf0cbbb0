# K29, K30 and K34: a coordinator or a member that lies

Component: disclosure. Status: current.

**Found by** a model-run review of the manual's limits. **Not mended,** and not tried again: K29 and most of K34 need a changed program. `privacy/test_members.py` and `test_partners.py` have the earlier trials.

**K29, the coordinator.** A logistic fit sends each site coefficients, and gets an exact gradient. Steep coefficients make a filter, and two filters can differ by one row.
The site could refuse them only if it knew that they did not follow from the last pooled gradient. That depends on the other sites' rows, which it must not see, and some rows of theirs justify any coefficients.
Signed partial sums would let each site repeat the step, but show every lender its rivals' aggregates.

**K30, another member.** Even that would not help here. A member that publishes made-up rows has an honest coordinator compute the steep coefficients, and no message differs from those of a true book.
Noise would close both, and break the promise of nine digits. A limit on steepness would refuse well-separated honest fits, and many gentle sigmoids can still be combined.

**K34, masked exchange.** The coordinator deals the masks, so with one site's view it can take them off. Doing without a dealer means oblivious transfer or homomorphic encryption, and checking a peer's inputs means proofs about them.
Each is another protocol. Whoever has the authority's key can be anyone, as under any certificate authority. The exchange stays off unless both owners turn it on.

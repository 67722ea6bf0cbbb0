# K35: a revocation came late, missed renewals, or was undone

Component: operations. Status: current.

**Found by** a model-run review of the limits that the manual admitted ([1702](1702-sign-in-operators-and-revocation.md)).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A site kept serving a revoked coordinator | It read the list only as it started | It restarts within its process, as after damage, which also ends resumed TLS sessions and partners' links | `test_deployment.py` |
| An old list, or none, admitted a node again | Absence was believed | `Revocations` keeps an empty file in `mark_dir` for each serial number that the node has seen | `RevocationsTest` |
| A stolen key's earlier certificate stayed valid, and its request could be signed again | The authority kept no record | It keeps copies, revokes all those of a key, and refuses that key | `EnrolmentTest` |

Nodes take the union of lists, and not the highest number. An authority whose folder was restored could number a shorter list higher.
Naming the key in the list was turned down, since Python's OpenSSL compares only serial numbers.

Our first record wrote each copy through one draft file, so two `enrol sign` commands at once could fail. A trial on a cluster found that.

**Cost.** Any revocation restarts every site once, which empties its caches. A mistaken one cannot be taken back, so that node needs a new key.

**What is left.** Certificates from before this release are covered only once they are copied into `issued`. An analyst's client has no state, and whoever can put back its list can replace `ca.pem` too.
The list is still copied by hand: sending it would be a new message, through coordinators that may be what is revoked. Spark workers have no certificates to revoke, and the manual now says to change their secret.

# Cutting the power under the ledger and the store

**Question.** Do the ledger and the site's store keep all that they confirmed when unsynced writes are dropped, also during a publication, an append, a snapshot, a backup and
a migration from format 3? And when a disk is really full? A killed process keeps its page cache, so one machine cannot answer this.
It takes six: one for each of three coordinators, two for the sites and a lone coordinator, and one for the clients.

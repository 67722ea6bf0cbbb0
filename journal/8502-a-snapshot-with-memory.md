# A leader that is put back with its memory

Component: ledger. Status: current.

**Problem.** The sites were asked for a later ledger only before a term began. A leader that was restored from a snapshot with memory is in the middle of its term. In a test with a paused process, it answered 404 for a completed job,
and gave that job's `request_id` a second one, for as long as it was watched.

**Change.** A site reports the ledger's progress whenever it connects. If one that agreed with this term tells of more, the leader commits that finding and ends the term. The refusal that exists then holds, across restarts too.
The same test now answers 503 within half a second. Until the first site has dialled, the false answers remain.

| Option | Why not |
|---|---|
| End the term at any higher fence | A deposed leader sees that too, and would mark a sound ledger as refused. It cannot commit, so the commit tells the two apart. A real snapshot also has the same term, and only fewer writes |
| Believe a site that never agreed | It may have followed a forgotten leader, which `TermOffsets` gets past |

**Limits.** A leader that has made up the lost writes before a site connects is not noticed. A site that lies can now stop the coordinators at any time, where it could only after their machines had restarted. `accept-loss` ends that.

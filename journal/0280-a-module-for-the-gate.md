# A module for the gate, and one for masked exchange

Component: disclosure. Status: current.

**Problem.** The gate was a package of 1,800 lines inside `site`, and a reviewer had to read the scan to find the rest of it. The scan decided
what a filter is and what is exempt. `site.moments` could have any matrix cleared, by handing `SampleAudit.clear` bounds of its own, and chose
the pivots that leave with a table. `site.masked` judged its own products and made its own releases, and every site loaded it.

**Decision.** `gate` is a Maven module below `site`, so it cannot see the scan, the store or a link.

| Moved into it | What that takes from the code outside |
|---|---|
| filters, the limit on folds, every exemption, column views | deciding what is judged |
| the pivots, and the whole table behind a product that stays at the site | offering a matrix to be cleared, or a pivot that came from one row |
| the survey and certification of a masked product, and `Share` | `site-masked` now only talks and computes, when `JointGate` tells it to |

Constructors are package-private, the jar is sealed, and `BoundaryTest` lists who may call what. The scan's loops are the same code as before.

**What it still trusts.** The scan must show the gate every term, and the sums without shifts. The gate could check that the evidence is
complete by walking each recipe itself. That would add a walk to every step of every job, and was not built. Those classes are in the reading list instead.

**Loading.** A site loads `site-masked` if its configuration lists partners. Loading on the policy's word was not built: the policy changes
while the site runs, and a partner's port should fail at the start if it is going to. Without partners no exchange was possible anyway.

**Served ranges** were kept in memory, so a coordinator could wait for a restart and ask for a range ten rows off the last. They are now in
`mark_dir`, written before the peer hears the opt-in. `state_dir` would not do: a rebuilt store has the same version and the same rows. Reading them
back from the boundary log would tie the exchange to segments that are archived.

**The cost in lines.** This was meant to shrink the code, and grew it by about 480 lines: the interfaces between three modules, their imports,
and the audit of `0282`. The one large candidate for removal was the proof of a rewrite's premise from column ranges, which saves each new cohort a pass.

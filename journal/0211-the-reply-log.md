# A run is a function of its replies

Component: accuracy. Status: current.

**Problem.** The accuracy check lived in the driver, and knew of sites, partials and round trips. It restarts a script for several reasons:
a failed premise, the thorough check, a second try as written. Recovery and predicted loops both needed the same thing as those
restarts do, to run a script again on answers that do not come from the sites.

**Design** (`b823aa3`). The check is a module that depends on the planner and sees one interface: a `ReplySource` takes a round of questions
and returns combined replies. `SiteReplies` asks the sites. `ReplyLog` answers from memory what this attempt was told before.
- *The key is the question's lineage,* not its position in a sequence. A run under another plan shares what it can, and perturbed runs,
  which take their own branches, need no logs of their own.
- *The log holds the reply as it was combined,* with the sizes of what was added. Each run applies its own noise afterwards.
- *A full log keeps its oldest entries,* since a replay starts from those. What it lacks is asked again. Each job has 1/1024 of the heap.
- *A round still tells the next source what was answered before it,* because the sites' kept vectors follow from all of a loop's questions.

No other design was built.

**Wrong guess.** That recovery would listen to this log and restore it, and that prediction would want an unchecked run from the module.
Each turned out simpler as one more `ReplySource`, and both hooks were removed (`c2c2e58`, `5f3c6a0`).

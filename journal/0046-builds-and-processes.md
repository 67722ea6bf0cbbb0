# Builds that never change, and no supervisor

Component: operations. Status: current.

**Problem.** `bin/larkspur` builds what is stale. A JVM opens classes lazily, so overwriting a jar breaks a running node
minutes later. And tests kill, pause and wipe nodes behind the cluster's back, so nothing may depend on remembering them.

**Builds.** The launcher takes a checksum of the sources' contents, and builds into `.build/<checksum>/`, under a lock,
finishing with one rename. Times were not used: a checkout or a copy changes them. A folder is deleted only when no
process names it. With nothing to build, `larkspur --version` took 0.25 s. A rebuild takes 7
to 10 s on 32 cores.

All roles share one folder of jars, and each module's manifest names its own dependencies. So a site runs from
`larkspur-site.jar` alone, and cannot load the language, the planner or the coordinator. A folder for each role would have
copied DuckDB's native library twice.

**Processes.** A supervising daemon would be one more thing to kill. Each command takes a file lock, reads the layout,
and acts. A process counts as a node only if its command line names that node's configuration, since a bare id may be a
zombie's or, after a reboot, a stranger's.

**Ports.** Asking the kernel for a free port gives one from the range of outgoing connections, and any connection may take
it while its node is dead. A cluster takes one unbroken range between 10,000 and 32,767 instead. The shaper listens at both
ends of it, so another cluster that tries an overlapping range finds it taken. A cluster that was down moves if it must.
Two clusters that choose within the same second can still collide; the later `up` then fails, and says which node.

**Source files.** A site rebuilds a lost disk from its source files. `cluster up` keeps a hard link to each, which costs
nothing and survives the deletion of `DATA`. `cluster publish` makes copies, since a caller is likely to write its next
version over the same files, and that would change a hard link too.

**Since.** `cluster up` tries other ports after a collision (`0068`), and keeps clear of the range that this kernel gives to outgoing
connections, wherever that lies.

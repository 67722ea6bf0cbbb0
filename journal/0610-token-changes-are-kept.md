# `token` keeps every change, and the file's owner (S10)

Component: operations. Status: current.

**How it showed.** `token` left a file that the coordinators could not read, replaced a link in place of its target, and lost changes
that were made at the same time, revocations among them.

**Cause.** It read the file, and renamed a new private one over the given name, with no lock.

**Fix.** It resolves links, holds a lock on a hidden file beside the list, and gives the new file the old one's owner, group and mode.
If it may not, it fails and changes nothing. The folder is synced, so a revocation outlasts a power cut.

**Test.** `TokenCommandTest`. It covers links, the mode and threads; another owner needs root.

**Cost.** A lock file stays beside the list.

# The log's files are replaced under a running site

Component: operations. Status: current.

Bug L9.

**How it showed.** With the log's folders replaced by copies of themselves, or deleted, jobs completed and had a line in neither copy.

**Cause.** Each copy's segment was opened once, and nothing asked whether its name still led to that file. For the same reason a handle
that had gone bad failed until the site was restarted.

**Fix.** After each sync the log checks that the name leads to the open file, with the expected size, and that the earlier lines were not cut
from under the write. If not, the group fails and nothing is sent. Before each write, and at an orderly stop, it checks again, and mends: the
open files give back the newest segment even if both names are gone, the copies are reconciled as at a start, and both are opened anew.
If the result does not reach the last line written, nothing leaves, and the head is sealed so that the next start knows it too.

Older segments that are gone from both copies are the subject of `0800`.

**Tests.** `BoundaryLogTest`, from `aLineIsInTheFilesThatAnAuditorReadsAfterTheyWereChangedUnderTheLog` on.

**Cost.** Two `stat` calls and a read of one byte, for each copy and group; not measured. Releases wait while the copies are compared after a change.

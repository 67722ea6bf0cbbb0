# Older segments that are lost under a running site

Component: operations. Status: current.

Follows L9.

**How it showed.** Both folders of a log of several segments were deleted, or swapped for an earlier copy, while lines were written. The site put
its open segment back, said that both copies were whole, and served on. The segments before it were gone, and only an audit said so.

**Cause.** A segment that neither copy has counts as archived. Also, a rotation closed its file without asking whether that was still in place.

**Fix.** The archiver always leaves the newest two segments. So before the log puts its open segment back, it writes the line before it to
`line.wanted`. Until that line is in the log, or `record-loss` has been run, nothing leaves and the site does not start. A rotation keeps
a file that was replaced, so that its lines are put back first.

**Left open, until `0923`.** Older segments that go while the open one is untouched, or while the site is down, look exactly like those that an operator may
move away by hand. They stop nothing, and fail the audit. Stopping for them would stop every site that has moved some.

**Tests.** `BoundaryLogTest`: `olderSegmentsThatWentWithTheOpenOneStopTheLogAndItsNextStartUntilTheyAreBack`, the two after it, and
`aRotationDoesNotLetGoOfAFileThatWasJustReplaced`.

**Cost.** A file in the log's folder while a line is wanted. A site whose operator has moved the second newest segment away, and which then loses
one copy before its next rotation or start, stops until that segment is put back.

# G18: An old segment of the boundary log that was deleted from one copy was not restored

Component: operations. Status: current.

Found by an independent model-run test of the operator's tools.

## How it showed

A clean-up by age deleted an old segment from one copy under a running site. The site went on answering, `/health` was 200 and `doctor` exited 0. When the other disk was then lost, which a site is meant to survive, 93 lines were gone for good.

## Cause

The writer looked only at the open, newest file. The periodic check went by the union of the two copies, and mended nothing. Only a start compared all segments.

## Fix

`OldSegments` remembers the stamps of each finished segment's two files, and reconciles any whose stamps have changed. The writer asks it before each group of lines if either folder's own stamp has changed, which a deletion does.
The periodic check always asks, and so finds a file that was cut or edited in place.

## Cost, and what is left

Two more calls of `stat` for each group of lines. A bit that rots without a write changes no stamp, and is found at the next start, or when the segment is archived.

## Test

`OldSegmentsTest`.

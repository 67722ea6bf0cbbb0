# A torn tail with a hole in it

Component: ledger. Status: current.

Bug H25.

**How it showed.** On a disk laid out as a power cut may leave it, with an early page of the last write lost and a later one kept, the
site did not start, and asked for a backup of a line that had never been synced or sent.

**Cause.** Any sound line after a gap was taken for proof that the gap had once been synced.

**Fix.** Each line names the first line of its group, which is what is written and synced together. A gap is a torn write only if it is in the
newest segment, no line after it is of a later group, no seal vouches for it, and the file has zeros, as a lost page does. What follows the gap is
then set aside as evidence. Any other gap stops the site as before, and `larkspur record-loss` now gets it going again. If a synced last group
decays into just that shape in both copies, only the anchor shows it, as for any lines that are cut from the end.

**Tests.** `BoundaryLogTest`: `aHoleInTheLastGroupIsATornWriteAndWhatFollowsIsSetAside` and the four after it.

**Cost.** Format: each line has the new field `group`, about 15 bytes. Lines without it are read as before.

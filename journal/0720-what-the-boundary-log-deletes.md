# What the boundary log deletes, and why each is safe

Component: operations. Status: current.

Every place in `site.boundary` that deletes, truncates or replaces a file, after L8, L9, L10 and H25.

| Where | What | Why it is safe |
|---|---|---|
| `LogCopy.retract` | Cuts an open segment back to its last commit | Only bytes of a group whose receipts failed, so nothing that they speak of was sent |
| `Reconciliation.replace` | Replaces a segment with the chain that both copies give, or deletes it if that is empty | Whatever is not in the new content is first synced to a `.damaged-` file beside it. The replacement is a rename. A file that cannot be read is an error, never an empty file |
| The same | Writes a `.damaged-` file | It is named after its content. It was named after the clock, and so could overwrite another |
| `Reconciliation.repair` | Leaves out the lines after a gap | Only for a torn last group, and through `replace`. Any other gap changes nothing in that segment, and stops the site |
| `Reconciliation.putBack` | Replaces the newest segment from an open file | Only with a chain that ends at the last line written, never over a file that has all of it, and through `replace` |
| `Reconciliation.splitAtGaps` | Cuts a segment at a gap | Only in the operator's step, after the loss is on record. The later lines are first written as segments of their own |
| `Reconciliation.seals` | Deletes a seal | Only one that was read and is not a seal, and through `replace`. Any failure to read one used to delete it |
| `Reconciliation.remove` | Deletes an old segment from both copies | Every archive has synced it, given it back, and shown its marker since. Neither copy holds a byte more than was archived. The newest two stay |
| `Reconciliation.forgetWantedLines` | Deletes `line.wanted` | Only once that line has been found in the log, or a loss is recorded after it |
| `BoundaryLog.seal` | Replaces a seal | With the head, which has passed through the old seal at the start, or follows a recorded loss |
| `RecordedLoss.write` | Writes a segment | Its number is above that of every segment there is, and the site's lock is held |
| `LogArchive.store` | Writes a compressed segment, through a draft | Only if the name is free. An archived file is never replaced, and one round runs at a time |
| `LogArchive.establish` | Writes a marker and its copy | Only where there is none |
| `MissingLine.note` | Replaces the note of a missing line | With another missing line. The note is never deleted: a log that has the line makes it harmless |

The writer and the archiver take one lock around each replacement or removal of a segment, and hold it for no call to an archive.

# Ways to lose rows among segments

Component: store. Status: current.

All but the last were found by reading the store.

**Labels that repeat last month's.** Rows without keys counted as appended already if the dataset had once grown by exactly them. Each file was judged alone, so sixty new loans were added and their sixty zeros were not.

| Option | |
|---|---|
| A folder is a repeat only if all its files are | an owner who forgot the labels, and runs the folder again with them, doubles the loans |
| Refuse a folder that is partly new | refuses an honest month |
| **Add the rows if that lines the dataset up with another in the folder** | taken. Both cases come out right |

**The check for an old export went blind twice.** A site that has lost its list of versions compares `source_dir` with the tables on its state disk.

- It took the *shortest* table with the same columns, to allow for two datasets that have the same. Old versions are now kept for repeats, so the first export vouched for itself, and two appended months went without a word.
  The longest dataset is now held to the longest table. That also stops a site whose book was cut on purpose a version ago, and the message says how to go on. A list of datasets on the state disk would be exact, but is a third record to keep in step.
- It did not see tables of formats 1 to 4, which cannot be migrated without the list. The migration now hands it their columns and lengths, and a refused start leaves their files alone.

**One segment lost on both disks** needed an export of the whole dataset as served, though the first export often still holds that segment. It is now taken from there.

**An erased borrower's key stayed** in two old lists of segments, on a real cluster, since it had begun a segment. The manual's command now deletes the lists of versions that are gone.

**A wrong guess.** A segment's name does not say whether it has keys, so a table with the keys 0, 1, 2 seemed to share segments with one that has none. But rows without keys are numbered from the least 64-bit integer.

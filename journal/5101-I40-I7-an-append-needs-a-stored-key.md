# I40, I7: An append needs a key, and a key is a stored column

Component: import. Status: current.

**I40.** Without keys, an append that repeated under a quarter of a dataset counted those rows twice. A control total does not help: a cumulative
export's count is true. Nor can any comparison of cells, since two borrowers may have the same ones.

So an append needs keys, at a trial too. That deletes the hashes of appended files, the sampled overlap, the search of earlier lengths, the offset by which
keyless rows were merged, and the flags `--allow-repeated-rows` and `--skip-repeated-rows`. An owner without keys publishes the whole dataset, which gives the
same version and costs a whole import. Keeping keyless appends for trials was weighed: it would have kept all that code, or let a repeated command double a month.

A stored list of versions still has the field `appended`. It is passed over, so the store's format stays.

**I7.** pandas stores only the ends of an index that is a range, and Arrow keeps that note when it sorts the rows. The note is no longer read, so such a file has no key.

**A wrong guess.** We first refused the file, believing that two datasets without keys are joined by position, which would have paired the wrong
borrowers all the same. A run showed that such a join fails with `KEY_MISMATCH`. It also showed that pandas 3.0.6 makes a range of `set_index("key")`
whenever the keys are evenly spaced, so the refusal would have stopped plain files in a trial. A dataset that has keys cannot lose them, and that refusal now names `index=True`.

**Cost.** If both copies of a table are lost, and its file in `source_dir` has such a range, the file must be written again with `index=True` before it gives the table. The archive's copy needs nothing.

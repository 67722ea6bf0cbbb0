# Cells whose type a reader had guessed

Component: import. Status: current.

Of the class of W17.

**Showed.** pandas reads the level `00501` as 501. A model scored that as a level it had never seen, and so as the first bin. The same went for levels
that look like flags or dates. The masked cells of a NumPy array were scored by the values under the mask. A date such as `2020/01/31`, which the sites
read, was refused at home. `preprocess` dropped one of two features that had the same name.

**Cause.** Cells were matched with levels only by their text.

**Fix.** A cell that is not text matches the level that a reader would have turned into it. If two would, that is an error. Masked cells are missing.

**Tests.** In `test_odd_calls.py`: `test_a_level_is_known_after_a_reader_has_guessed_its_type`, `test_a_masked_cell_is_missing`,
`test_dates_are_read_at_home_as_at_the_sites` and `test_two_features_of_one_name_are_both_given`.

**Cost.** Nothing.

# The smaller findings in the client, the command and the language

Component: library. Status: current.

The outside review ended with leads that had no case. This gives each its verdict. Tests without a file's name are in `test_rough_data.py`.

| Lead | Verdict | Test |
|---|---|---|
| A scorecard leaves out the offset | mended, [0536](0536-no-parameter-is-passed-over.md) | `test_a_scorecards_parts_add_up_with_an_offset` |
| A weight of 1 changes a ridge's errors | mended there, and without a Hessian in [1136](1136-a-ridges-approximate-errors.md) | `test_a_weight_of_one_changes_no_standard_error` |
| Collinear columns without a Hessian | mended, [0760](0760-fits-without-a-hessian.md), and across a withheld block in [1230](1230-a-dependence-across-a-withheld-block.md) | `test_a_fit_without_a_hessian_refuses_columns_that_depend_on_each_other` |
| A label near 1e6 | mended there | `test_a_fit_without_a_hessian_is_exact_for_a_label_far_from_zero` |
| `Zürich` under `LC_ALL=C` | was open, and hid a wrong answer: [1131](1131-arguments-under-the-c-locale.md) | there |
| `Income` stands in for `bureau.Income` | mended | `test_one_column_does_not_stand_in_for_another` |
| `result(timeout=)` overruns | mended | `test_a_timeout_holds_while_no_coordinator_answers` in `test_patience.py` |
| An interrupt misses other threads' jobs | mended | `test_an_interrupt_cancels_the_jobs_of_a_calls_other_threads` in `test_one_version.py` |
| An example always prints "converged" | mended: it prints its last step | none for the wording |
| The first version is a hard link | mended, [0507](0507-a-rebuild-gives-what-was-published.md): the site keeps a copy, and checks its digest | `RecoveryTest` |
| Quoting of column names | no name reaches a script, but expressions misread some: [1132](1132-names-and-dates-in-expressions.md) | there |
| Parquet: `infinity`, `A` beside `a` | were open: [1130](1130-parquet-names-and-dates.md) | there |
| Parquet of other types | times, intervals, lists, structures and bytes are drafted as text, and the draft shows it. Bytes beyond ASCII were escaped: [1231](1231-parquet-strings-as-bytes.md) | by hand |
| Signs of `svd(t(X))`; pooled order, keys and empty cohorts | mended, [0539](0539-a-pooled-run-pairs-rows-as-a-cluster-does.md) | `PooledRunTest` |
| `ifRefused` around `table`; unused values; 1 x 1 matrices; `fold` after a wrong guess | mended, [0624](0624-failures-that-wait-for-a-use.md) | `cases/meanings.dml` |
| Transposed text columns | mended, [0541](0541-levels-of-transposed-columns.md) | `TextLevelsTest` |
| `rand` across a change of leader | no bug: its seed is the count of earlier draws, which a replay repeats | `cases/central.dml`, `cases/round-trips.dml` |
| Folds on Spark workers | no bug | `LostWorkersTest` |
| The wording of `print` | as in SystemDS, but for three trifles that the guide now lists | by hand |
| The command's output files | no bug: exact digits, and no name chooses a folder or overwrites another output | `PooledRunTest` |
| The examples, the tutorial, a deployment, `approve`, `audit --archive` | each is run by a suite | `test_examples.py`, `test_tutorial.py`, `test_deployment.py`, `test_approved.py`, `test_log_archive.py` |

Not looked at again: the tutorial at its full size, `demo`, and a reading of `SplitTerms` and of the approval grammar line by line.

**The built-ins.** About 170 more calls, with missing values and further optional parameters, ran on a cluster, pooled and in SystemDS. The first two
agreed wherever the cluster completed. SystemDS differed only in where `order` puts a missing value, and in refusing a missing group. The guide now
lists both, and most of the calls have joined `test_builtins.py`.

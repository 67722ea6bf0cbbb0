# The client and policy of 0.3.0, on a new cluster

Component: operations. Status: record.

The package was unpacked outside the checkout, and started three lenders under the example policy of `37c12290`, unchanged. That commit's Python client and today's then made the same calls.

| Calls | The old client |
|---|---|
| `datasets`, `count`, `quantiles`, `correlation`, `validate` of a column, `Ridge`, `PCA`, `run` | The same output as the new one |
| `describe`, `histogram`, `means`, `woe`, `information_values`, `psi`, a logit | A `ValueError` or `KeyError` that names no cause. `means` first warns falsely that it found no two bins |

No call gave another figure, and the new client answered them all under the old policy. The upgrade step had been half a sentence about printed numbers, and now stands first.

A clear refusal would be better. But the old client sends nothing that tells it from any other program that names a library procedure, so a coordinator cannot give one.

## The package's demo and tutorial

On two hyperthreads of a busy machine, the same package ran `larkspur demo` to its end in 7 min 38 s. It ran the whole tutorial in 23 minutes, with every printed figure as on the page, and the model equal to statsmodels'.
The test's second pass, after an append, was stopped for lack of cores. This was the code before the changes of 8000 to 8502.

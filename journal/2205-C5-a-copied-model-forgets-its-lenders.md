# C5: A copied or pickled model forgot which lenders it may use

Component: library. Status: current.

**Found by:** an independent model-run test of the Python client and the library.

**How it showed.** A deep copy of a model whose client was `consortium.without("outlier")` was fitted on all three lenders: a slope of 0.14 for 1.02.

**Cause.** To keep the token out of a pickle, the model dropped its client, also in a copy. It then fell back on `connect()`.

**Fix.** The model drops nothing. The client pickles itself as its coordinators' addresses and its calls of `only` and `without`. On first use it takes the default connection, checks that it shares an address, and makes the same choices.
The choice is thus part of the `client` parameter, and survives a `clone` in a worker process. `save` writes the choices but no address, since the file goes to other organisations. A client that is given to `load` is taken as it is.

**Cost.** A pickle that is used with other coordinators needs `set_params(client=...)`. Files and pickles of earlier releases have no record of the choice.

**Tests.** The first three of `test_lasting_models.py`.

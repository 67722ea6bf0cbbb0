# A differential fuzzer, with an oracle from outside

Component: accuracy. Status: current.

**Problem.** The engine was tested against its own pooled run, which shared its bugs, and against random scripts on tame data.
`da25af2` passed both, and returned wrong answers in six known ways.

**Design.** [`verification/differential`](../verification/README.md#the-differential-fuzzer) has its own parser and interpreter in NumPy,
and reaches the engine only through the API of a real cluster. Jobs run eight at a time on the same data, so they share the sites' caches.

| Question | Chosen | Why |
|---|---|---|
| What is the reference? | The script as written, in doubles | It is what promise 1 names. Extended precision alone would call `(x + 1e-9) - x` wrong in every engine |
| What if NumPy is the noisy one? | A result within 1e-9 of extended precision passes, but only if NumPy's own answer moves under six other roundings | A careful sum is not an error. An answer that all plain engines agree on must be matched, even if ours is more exact |
| What if there is no one answer? | Anything else that is returned is wrong | The engine must refuse it |
| Where do constants come from? | The generator runs the script as it writes it, and draws thresholds and shifts from the values | Blind constants seldom tie or cancel, and the gate refuses most blind filters |
| How is chaos reached? | Some loops bisect for the step at which rounding grows to about the tolerance | Far past that edge every check refuses |

**The oracle was changed three times,** each where NumPy leaves a result open. The minimum of 0 and -0 is -0, as in IEEE 754 and Java. A product
that overflows is computed term by term, where a BLAS fuses. These two changed the reference, and so took 7 of the first 66 findings away without
a change to the engine. And the other roundings now permute the columns for `eigen` and `svd`, which showed NumPy's small eigenvalues to be noise.

**SystemDS checks the oracle.** Of 400 scripts and 60 loops it accepted 377 and 59, and all were within 3.9e-13. The sample leaves out what SystemDS
defines otherwise, and two earlier samples, with 3 and 12 disagreements, showed what that is. It rounds a negative `%/%` up, gives an empty cohort a row,
and takes 0 / 0 and 0 * NaN for 0. Two of the 12 were its own variance at offsets of 2e8 and 7e9, and one I did not trace.

## Against `da25af2`

    python3 -m verification.differential scripts --count 50000 --checkout OLD    # 339 wrong
    python3 -m verification.differential loops --count 4500 --checkout OLD       # 5 wrong

All six mechanisms were among them. The scripts are shrunk, and long literals are cut here. `--first SEED --count 1 --print` gives the whole script.

| Mechanism | Seed | Script | Off by | Right, or refused, with |
|---|---|---|---|---|
| The sample of sites | loop 1921 | 300 steps of 96.71 down `t(X) %*% (0.5 + atan(X %*% beta) / pi - y) / n` | 6.7e-7, claiming 2.9e-14 | `twin=full` |
| A NaN spoils other groups | 2159 | `replace(aggregate(v, groups=1 + (abs(v) < Inf), fn="variance", ngroups=5), NaN, 0)` | 1 | |
| A scale outside squares | 2318 | `colSds(((x %/% 0.5) * 1e-160) %*% w)` | 1.3e-4 | `gram=scan` |
| Inf - Inf is fused away | 3292 | `replace(colMaxs(min(V %*% A + V %*% B, 1)), NaN, 0)` | all | `rows=recompute` |
| A shift folded into weights | 46118 | `V = (X - s) %*% (t(X) %*% X); colMeans((V %*% A) / (V %*% B))` | 2.5e-4 | `max(X - s, -1e300)`, which cannot be folded |
| Rounding within a row | 4916 | `ctable(a, b, atan(x * (1 + 1e-12)) - atan(x), 3, 2)` | 7.3e-5 | |

The folded shift was the rarest. I traced only this one to it, and here it is some rows that lie near the shift, not a cohort.
The first 600 loops found nothing, before the generator drew more long and smooth fits.

[0201](0201-what-the-fuzzer-found.md) has what it found on the mended engine.

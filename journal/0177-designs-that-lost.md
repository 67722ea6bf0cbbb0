# Designs that lost, and where to find them

Component: testing. Status: current.

`git show COMMIT:FILE` gives each of these as it was built.

| Design | Commit | Why it lost |
|---|---|---|
| Copying 16 rows at once | `a5f6fa2` | faster alone, slower in the scan (`0021`) |
| The Gram kernel's offsets as variables | `8e97370` | 2.9 µs a row against 2.1 (`0023`) |
| Judging only a table's raw terms | `5593991` | a pivoted cell could rest on a few rows (`0024`) |
| Warming the kernels alone | `8e97370` | their callers take most of the compiling (`0027`) |
| Warming TLS on Java's own curve | `81beb93` | analysts' clients offer another (`0042`, `0091`) |
| Generating data through DuckDB's appender | `b88dccb` | 76 s against 30 (`0049`) |
| The full twin for every job | `a23dffc` | the sampled one takes 0.79 of its p99 (`0053`) |
| Weighing the sites, without convoys | `9a70296` | 6% worse (`0054`) |
| A site's memory reported in bytes | `0dce445` | it could count a refused cohort (`0072`) |
| Reading a tile in place | `56938a0` | 3% at best (`0081`) |
| X'X from narrow strips | `a159a22` | packing took up to twice as long (`0092`) |
| A Spark task that waits for no worker | `c1c80f9` | it collapsed on eight machines (`0114`) |
| `solve` on the rows | `7e5549d` | the script can ask for the same two aggregates (`0119`) |
| A worker that scans the file it has checked | `0fa2c45` | wrong answers after rot (`0133`) |

Entries after `0134` name their own.

**Timed, but never committed.** These were prototypes, flags or patches, so only their figures survive:

- EJML (`0012`); the kernels' other shapes (`0015`, `0021` to `0023`, `0081`, `0092`); the scalar ring product (`0064`);
- the AOT cache and other JVM flags (`0045`, `0090`); other layouts of the pooled pass (`0048`);
- other headways and numbers of convoys (`0054`, `0082`); advice to the kernel, and direct reads (`0075`);
- eight twins (`0100`); other limits for a late twin (`0130`); Maven beside the lanes (`0125`).

**Two hashes are lost.** They were written down before a rebase. `0091` and `docs/verification.md` say which commits they
lay near.

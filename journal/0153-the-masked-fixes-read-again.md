# The fixes to the masked product, read again

Component: joins. Status: record.

**Problem.** The findings of `0079` were fixed in `42761c0`, `8a8737d` and `bb3f2e5`, and nobody but their author had read
the fixes. This reader wrote none of that code.

**Found.** Each was shown on the code as it stood, and is fixed in `de97ad5`.

| Fault | Seen | Fix |
|---|---|---|
| A shift was undone by arithmetic, which can leave dust where the dataset has a zero | with `(x + 0.3) * 0.7 + 0.1` at both sites, a product of ten shared rows was built. Four other shifts were refused | the survey reads the dataset's own column (`Aspects`) |
| A host served any range whose keys matched | a range that left out its last 20 rows was built. The host's total, less its ranges, is those rows' sums | `Cuts`; see `0155` |
| The lobby told crowds apart by address, and one machine has 2^64 in IPv6 | 100 callers from one network put a lender out of a lobby of 8 | a /64 is one origin |
| Each stranger at the port got a line in the site's log | anyone could fill the disk, and a site with a full disk releases nothing | only a caller with a site's certificate is logged |

The dust passed rule 3, and ten real rows are enough for rule 4. The earlier test had three, and a shift of 0.5.

**Read, and found sound.**

| Fix | Why it holds |
|---|---|
| The same bits in both passes | `Assignment` refuses products and kept values, and the cursor uses the scalar functions. Both passes of a stream have the same roots |
| A build begun again for another analyst | each denial ends the wait of the analyst who was denied, so it cannot loop. The old build is removed only by identity. One who is shut out may wait for another's build, but is refused at the confirmation |
| A withheld dataset (`0101`) | the step is refused for its cohort's base too, before `Exchange` compares a row count or sends a digest |
| Rot | a share waits for the check of the blocks behind it |
| The lobby's bound | a dropped caller's thread ends with its socket, and only welcome sites take a place on hold |

**Left.** A flood from many IPv4 addresses or IPv6 networks still closes the port, which stops builds and nothing else. A
shift is looked through only where the gate would see it: not through `abs`, and not when it is added to the `cbind` of two
datasets. A column of two values is now caught in any disguise (`0154`).

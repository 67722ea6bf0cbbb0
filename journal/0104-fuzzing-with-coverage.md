# Fuzzing with coverage

Component: disclosure. Status: current.

**Problem.** The parser and the decoder were fuzzed only by seeded mutation, and nothing that was decoded was ever evaluated.
So no fuzzer could have found an unlawful release.

**Choice.** Jazzer 0.30 works on JDK 25. `bin/fuzz` uses its plain driver. `jazzer-junit` resolves too, but was not tried:
replaying a finding needs only a test that reads a folder, and no agent in the JVM of every other test.

Bytes on the wire seldom make a deep recipe, so the site has two targets. `step` mutates real messages. `gate` reads any
bytes as well-formed fragments. Both go to a small site whose columns lie on the edges of the rules, and whatever it
releases is checked by brute force. A recipe whose values hang on rounding, or that recalls a value, is run but not checked.

**Runs,** on a crowded machine, each carrying on from the corpus before it.

| Target | Minutes | Inputs | Edges | Findings |
|---|---|---|---|---|
| `script` | 22 | 859,000 | 4,113 | none |
| `plan` | 17 | 470,000 | 7,037 | none |
| `api` | 22 | 127,000 | 4,630 | none |
| `step` | 22 | 1,799,000 | 5,943 | none. One input took 12 s under instrumentation |
| `gate` | 22 | 56,000 | 4,407 | none |

**Can it fail?** Faults were planted in a copy, and four targets ran for 150 s from their seeds.

| Fault | Found within |
|---|---|
| a few NaN terms pass rule 3 | the seeds |
| filters are judged one by one, and not together | the seeds |
| a table's cells skip rule 4 | about 1,600 inputs |
| 49 rows may share an extreme | about 4,800 inputs |
| a query parameter is parsed unchecked | about 40 inputs |
| the parser reads past its last token | yes, in 20 places |
| a mask passes through a sum, or through a function that moves zero | the seeds; the two were not told apart |

With no real findings, those inputs are the corpus that `bin/test` replays.

**What went wrong.** Jazzer takes the API client's own connection for a forged request, and then hung instead of exiting. That
detector is off, and each run has a time limit. `gate` is slow, at 20 to 80 inputs a second, since each is up to six
evaluations and as many checks. Its inputs also stayed as short as its seeds, which are now longer. It deserves hours.
The masked exchange between sites, and kept values across steps, have no target of their own.

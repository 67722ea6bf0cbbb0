# The rows decide how a flag is spelt

Component: store. Status: current.

**The problem.** LK8: a renamed level made every old default count as a changed row. An analyst can match two versions' groups whatever they are called, so the count must be the least over all matchings.

**The options,** of which only the last was built.

| Option | Why not |
|---|---|
| A row with an unknown level matures nothing | It misses a flag that is inverted under the same names. And no default that matures or leaves would count, perhaps for ever |
| Match the levels by their order | `bad, good` becomes `current, defaulted` |
| Read each old value as the one that most of its rows now have | Two values may become one. If one of them had three rows, they would look unchanged, and the two sums would give them |
| **The same, but no two values share a reading** | Chosen |

A value that stays keeps its name first. One that the column still has is read as another only if three quarters of its rows have moved together. Below that, many rows have changed under either reading, and rows without keys that have shifted would otherwise swap a balanced flag by chance.
A flag under a new name is compared with the column that is gone and tells it best.

**Not covered.** Two flags that exchange their names in one export.

# Four cases that look like honest ones

Component: import. Status: current.

**Rows without keys that equal an earlier month's.** [1836](1836-ways-to-lose-rows-among-segments.md) took them for a repeated command unless their loans came in the same folder. The command said so, but succeeded, and a script lost a month of labels.

| Option | Against |
|---|---|
| Take only the latest append for a repeat | Two months in a row without a default are the likeliest case |
| Remember each file's path and time | Another record to keep in step, and a second export of the same month would be added twice |
| A flag that adds them | Two ways to add them exist already |
| **Refuse, unless another dataset in the folder settles it** | Taken. A repeated command now fails, though its message says that all is well |

**A coordinator that is rolled back with its mark, while the only peer that knows better is down.** To the two that are up, that is exactly a loss of power after which one machine stayed down.
Waiting for both peers at each start would cure it, and would stop the consortium in that far commoner case. The sites could witness the ledger's position, but that is a new protocol. It is known issue L15.

**Subtotals among round amounts.** A looser test of chance would refuse honest files. It is known issue L16.

**Plain numbers in different currencies.** Nothing in the files tells, and guessing from the amounts would refuse a lender of larger loans. No test could state the right behaviour, so it stays a limitation.

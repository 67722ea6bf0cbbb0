# The link's protocol, and private matching

Component: joins. Status: current.

## Who starts a link

Lenders only dial out, and a link belongs to no job.

| Option | |
|---|---|
| The coordinator orders links | It would need a new kind of step and a record in the ledger, and could make a lender send its borrowers at will |
| The lender asks every few seconds | Each question is a line in two logs |
| **The lender stays on the line, and the partner hangs up when it wants something else** | At once after a publication or a restart, for three keep-alives a minute |

Each call starts from what is on disk, so there is no state to recover. `RowFile` keeps rows in checksummed chunks, and a writer goes on after the last sound one. The borrowers that have arrived, the partner's
sorted copy and both sides' tags are such files. The join itself starts again if it is interrupted.

## From a borrower to a point

| | µs |
|---|---|
| X25519 in Bouncy Castle | 79 to 89 |
| Elligator 2, written on its field arithmetic | 13 |
| **Its own RFC 9380** | 111 on a quiet machine, 162 on a busy one |

The library's map is chosen, so that no curve arithmetic is ours. It costs about half as much again for a first link. `TagFile` keeps each tag, at both sites, so a later link pays only for new people.

## The order of the rows

The partner learns where the misses lie between the people whom it knows. If the loans are sorted by borrower, the neighbours name them. A site has only hashes, which have no order.

| Option | |
|---|---|
| Look at the file during the import | The finding must be stored, and carried through appends and restores |
| Store a number that keeps the identifiers' order | That is the identifier, and a long common prefix defeats it |
| **Store the last seven digits** | The danger is a small gap between neighbours, and then those digits rise too |

The mode is refused if steps up outnumber steps down, or the reverse, by a fifth of all and three deviations. Names in alphabetical order, and hashed identifiers in theirs, are not noticed.

The partner answers no more points than the lender has rows, and not only its new ones. The lender states that number itself, so the limit stops a mistake and not a cheat.

## Measured

Once, on three cores that four sites and a coordinator shared, while the machine ran other work. The partner had 1,275,219 people with four columns, and three lenders had 720,000 rows, linked openly.
The partner was killed with SIGKILL four seconds into the links. All three were made 12 s after it was started again, of which its start took about 4. A joined ridge on two of the lenders then agreed with
a pooled left join to 1e-14, and a joined logit to 1e-11.

There is no benchmark yet. From the rates above, a first private link of 2.1 million borrowers and as many people takes about 1,300 s of CPU, or 80 s on 16 cores, against a target of 60.
The map of 13 µs would make it about 50 s.


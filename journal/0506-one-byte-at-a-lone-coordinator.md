# L6: a lone coordinator turned one damaged byte into the loss of sound results

Component: ledger. Status: current.

**How it showed.** Five acknowledged jobs after a damaged entry answered 404. A pack that had lost its last byte kept the coordinator from ever starting.

**Cause.** Ratis truncated the log at the damage, and the coordinator lowered its mark and served. A short pack failed the whole snapshot.

**Fix.** A lone ledger that is damaged, or does not reach its mark, stops the start with nothing changed. An entry that is torn beyond the mark was never acknowledged, and
stops nothing. If the operator creates `accept-loss`, `Salvage` writes a new ledger of all that is whole, on both sides of the damage, and the old one is kept.
A job that was running at the damage may lack a piece of its outputs, so it runs again. Since `0921`, all this takes damage to two copies.
A short or missing pack is padded, so that only the pieces that it lost fail their checksums.

**Tests.** Three in `LoneCoordinatorTest`: the damaged entry, the old disk and the short pack. Its test of a torn entry used to damage an acknowledged result, and
now also puts the mark where a crash would have left it.

**Cost.** Availability: a lone coordinator on a damaged or old disk waits for its operator. One on an empty disk starts, as before.

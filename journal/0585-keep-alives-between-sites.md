# Keep-alives between sites

Component: joins. Status: current.

Bug H15.

**How it showed.** Beside six loops, a masked product was begun 32 times and then failed with `SITE_UNREACHABLE`, though no link had failed.

**Cause.** A site ended a try when its socket had been still for a time that was guessed from the product's size, even if the site itself was the one at work.

**Fix.** The guess is gone. Each site sends a logged keep-alive every 5 s, and a thread of its own hears the peer meanwhile. Only 60 s in which the site listened, was awake
and heard nothing end a try. A site listens unless 256 KiB wait unread.
A partner that has no memory for another build still answers `busy`, and the coordinator then replaces that try before any row is sent. The lender logged
this as a broken exchange too. It now says that the try is no longer wanted. That changed only the words, and such tries could go on without end: see [0940](0940-two-sites-busy-by-turns.md).

**Tests.** `SlowExchangeTest`, on a clock that the test moves.

**Cost.** Protocol: each message between two sites follows its length, and a length of zero is a keep-alive. Each try has one more thread, 256 KiB more of buffers, one more
copy of what it receives, and a line in the boundary log every 5 s.

# A large step waits without its work

Component: scan. Status: current.

**Found when H16 was tried again.** Forty products with factors of 11 to 28 MB waited for room at one site. Each was sent again every few seconds, up to 600 MB for one job.
Small steps and beats queued behind them for 13 to 19 s. The site often stood idle, since the step that it had put memory aside for was still in that queue.

**Cause.** The only way to keep a place in a site's line was to send the whole step again.

**Fix.** A step of over 512 KiB that is turned away sends only its head (`keeps_place`). When its memory has been put aside, or it waits for something else,
the site says so (`send_again`) and gets the whole.

**Test.** `StampsTest`.

**Cost.** Two new fields, within version 3 of the protocol. A large step that had to wait takes one more exchange and a quarter of a second.
A step that waits for room for kept values, or a masked product, is still sent whole each time.

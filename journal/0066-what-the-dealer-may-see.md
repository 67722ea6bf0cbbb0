# What the dealer may see

Component: joins. Status: current.

**Problem.** In the textbook product the dealer hands out masks and leaves. Ours also receives the result, steers the
sites, and is not trusted by them. Each point below was found by asking what it could do with that. None was timed.

- **A bare share leaks.** The caller's share is -R'(Z + S), and the dealer knows R and S. It would get 400 linear
  equations for each of the partner's columns. So the two sites agree on a pad over their own link. One adds it, and the
  other takes it off.
- **The dealer could repeat a seed,** and the peer would see X + R and X' + R. A list of used seeds would have to survive a
  lost disk. A nonce from the site would make the dealer wait for it before it could start on R'S. Instead the key is a hash
  of the seed, the version, the operand and the range. A repeated seed then repeats the message, and tells nothing new.
- **The dealer chooses the host's range,** and could choose one row. The caller shares the digest's secret, and could
  decrypt the digest of a single key. So only the caller sends a digest, always of all its rows, and the host stays silent
  unless it matches.
- **The dealer could name its own address as the partner's.** Addresses come from each site's configuration, and both ends
  check the role in the other's certificate.
- **Scales leave the site.** A scale from a column's peak would tell one row's size. It comes from the norm, and the sum of
  squares is judged as if it left.

**The unit of work** is one lender with one partner. Summing over all lenders under pads would hide each lender's table,
and let rare cells pass. But it needs common scales and pivots, and one lender's restart or new version would cost all the
others their work. Slices of a lender's rows would make restarts cheaper still, but each slice's table would be an
aggregate over rows picked by position. So at full size a restart can cost the largest lender's seven hours.

**Where the result is kept.** In the ledger, opened. Shares kept at the sites would go with a lost disk, and cost the whole
exchange again. The sites confirm each use, so a policy still binds an honest coordinator. It cannot make a dishonest one
forget, as with any aggregate.

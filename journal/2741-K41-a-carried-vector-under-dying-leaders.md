# K41: A loop that carries a vector gets nowhere while leaders keep dying

Listed by a model-run comparison of the manual with the promises ([1846](1846-promises-that-changed.md)). **It is not mended.** This entry comes from reading: it was not repeated, and has no test.

**Cause.** A site keeps only the newest vector. A new leader replays as far as the last stored reply, which may be earlier, so the site must rebuild. `RoundTrip.replayStages` always begins at the first stage, and its progress is not stored.
If no leader lasts for one rebuild, the job stands still, and fails after 100 leaders.

A fix would have a site say which checkpoints it holds when it is pinned again, so that the rebuild starts from the last. It must also keep them through the new leader's first step, which frees whatever it does not name.

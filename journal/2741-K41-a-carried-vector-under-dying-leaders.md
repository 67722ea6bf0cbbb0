# K41: A loop that carries a vector gets nowhere while leaders keep dying

Component: jobs. Status: current.

Listed by a model-run comparison of the manual with the promises ([1846](1846-promises-that-changed.md)).

**Cause.** A site keeps only the newest vector. A new leader replays as far as the last stored reply, which may be earlier, so the site must rebuild. `RoundTrip.replayStages` always begins at the first stage, and its progress is not stored.
If no leader lasts for one rebuild, the job stands still, and fails after 100 leaders.

**Fix.** A site that is pinned again names the values that it holds. The new leader's first step retains those that end a stage, and its rebuild leaves out the stages behind them.
If that was wrong, the step is answered with "forgotten", and the next rebuild starts from the beginning.

Probing the stages backwards needs no change to the protocol, but sends up to 4 MiB for each, which may itself outlast a leader. A first version retained every earlier leader's checkpoints, two more values each time.

**Cost.** A hash for each kept value in the reply to a resumption, which extends protocol 5. A leader must still last for its replay and one stage.

**Test.** `LongChainTest.aRebuildGoesOnUnderLeadersThatEachLastForOnlyAPartOfIt`: six stages, under leaders that last for two.

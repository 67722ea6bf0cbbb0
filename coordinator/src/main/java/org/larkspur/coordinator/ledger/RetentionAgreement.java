package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.protocol.PeriodicTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader keep ended jobs for as long as any coordinator's settings ask, so that one wrong file deletes nothing. The ledger
 * remembers each coordinator's last answer for the time that it is down.
 */
public final class RetentionAgreement implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionAgreement.class);
    private static final String LAST_ANSWER = "retention/";
    private static final Duration BETWEEN_REVIEWS = Duration.ofSeconds(2);

    private final LedgerConfig config;
    private final Ledger ledger;
    private final PeriodicTask task;
    private volatile LeaderTerm leaderTerm;
    private Duration agreed;

    public RetentionAgreement(LedgerConfig config, Ledger ledger) throws IOException {
        this.config = config;
        this.ledger = ledger;
        agreed = config.retention().age();
        ledger.peerRetentions().show(agreed);
        task = new PeriodicTask("retention", BETWEEN_REVIEWS, this::review);
    }

    public void lead(LeaderTerm term) {
        leaderTerm = term;
    }

    @Override
    public void close() {
        task.close();
    }

    synchronized void review() {
        LeaderTerm term = leaderTerm;
        if (term == null || term.isOver()) {
            return;
        }
        Map<String, Duration> answers = new HashMap<>(ledger.peerRetentions().askPeers());
        answers.put(config.name(), config.retention().age());
        Map<String, byte[]> stored = ledger.valuesWithPrefix(LAST_ANSWER);
        for (String name : config.members()) {
            byte[] last = stored.get(LAST_ANSWER + name);
            Duration known = last == null
                    ? Retention.FOR_EVER
                    : Duration.ofMillis(ByteBuffer.wrap(last).getLong());
            Duration asked = answers.computeIfAbsent(name, _ -> known);
            if (!asked.equals(known)) {
                var _ = term.submit(new Command.Put(
                        LAST_ANSWER + name,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(asked.toMillis())
                                .array()));
            }
        }
        Map.Entry<String, Duration> longest = Collections.max(answers.entrySet(), Map.Entry.comparingByValue());
        if (!longest.getValue().equals(agreed)
                && !longest.getValue().equals(config.retention().age())) {
            LOG.warn(
                    "jobs are kept for longer than retention_days says here, since {} has not agreed to that",
                    longest.getKey());
        }
        agreed = longest.getValue();
        term.keepJobsFor(agreed);
    }
}

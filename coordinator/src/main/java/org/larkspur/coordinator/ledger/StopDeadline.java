package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.disk.Durable;

/**
 * Ends the process if a coordinator's parts do not stop, so that its supervisor starts another. Ratis 3.2.1 can wait for ever as
 * it closes (RATIS-2719, RATIS-2731). Time in which a disk does not answer is not counted, since a new process would wait too.
 */
public record StopDeadline(Path stateDir, Path markDir) {
    static final Duration LIMIT = Duration.ofMinutes(1);

    public <E extends Exception> void run(FatalErrors.Work<E> stop) throws E {
        FatalErrors.unlessDoneWithin(LIMIT, this::awaitDisks, stop);
    }

    private void awaitDisks() {
        try {
            Durable.sync(stateDir);
            Durable.sync(markDir);
        } catch (IOException _) {
            // An error is an answer too.
        }
    }
}

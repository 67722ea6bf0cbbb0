package org.larkspur.masked;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.protocol.masked.PassShape;

/** The tickets of each attempt's last stream, for as long as the attempt is open here. Losing some only costs another stream. */
final class TicketStore {
    /** A partner's tickets with 14 lenders of 361 columns take 7 MB. */
    private static final long MOST_BYTES = 32 << 20;

    /** The one that was used longest ago comes first. */
    private final SequencedMap<AttemptId, Tickets> tickets = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<AttemptId, BooleanSupplier> open = new HashMap<>();

    synchronized void keepWhile(AttemptId attempt, BooleanSupplier isOpen) {
        open.put(attempt, isOpen);
    }

    synchronized void put(AttemptId attempt, Tickets made) {
        tickets.put(attempt, made);
        while (tickets.values().stream().mapToLong(Tickets::bytes).sum() > MOST_BYTES) {
            tickets.pollFirstEntry();
        }
    }

    /** Empty unless the attempt has tickets for this assignment, and its ticket was unspent until now. */
    synchronized Optional<Tickets> spend(Assignment pass, PassShape shape) {
        return Optional.ofNullable(tickets.get(pass.stamp().attempt()))
                .filter(held -> held.scope().equals(Tickets.Scope.of(pass))
                        && held.counter().spend(shape));
    }

    synchronized void dropEnded() {
        open.values().removeIf(isOpen -> !isOpen.getAsBoolean());
        tickets.keySet().retainAll(open.keySet());
    }
}

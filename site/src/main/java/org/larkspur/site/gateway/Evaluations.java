package org.larkspur.site.gateway;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.gate.Verdict;

/**
 * The passes of one attempt that may be asked for again: because another site has restarted, or the job was suspended, or has a new leader.
 * They outlast a change of leader. It is guarded by the lock of {@link Attempts}.
 */
final class Evaluations {
    private Optional<Evaluation> last = Optional.empty();

    /** One whose reply may not have been used. A replay first asks again for earlier replies that were not stored, and must not displace it. */
    private Optional<Evaluation> interrupted = Optional.empty();

    private boolean lastIsInherited;
    private boolean usedValues;

    Optional<CompletableFuture<List<Verdict>>> verdictsFrom(Predicate<Evaluation> fits) {
        Optional<CompletableFuture<List<Verdict>>> found = last.filter(fits).flatMap(Evaluation::verdicts);
        if (found.isEmpty()) {
            found = interrupted.filter(fits).flatMap(Evaluation::verdicts);
            if (found.isPresent()) {
                last.ifPresent(Evaluation::free);
                last = interrupted;
                interrupted = Optional.empty();
            }
        }
        lastIsInherited &= found.isEmpty();
        return found;
    }

    void add(Evaluation next) {
        last.ifPresent(displaced -> {
            boolean matters = (lastIsInherited || displaced.isRunning())
                    && interrupted
                            .filter(other -> other.cells() > displaced.cells())
                            .isEmpty();
            (matters ? interrupted : last).ifPresent(Evaluation::free);
            interrupted = matters ? last : interrupted;
        });
        last = Optional.of(next);
        lastIsInherited = false;
        usedValues |= next.usesValues();
    }

    void leaderChanged() {
        lastIsInherited = true;
    }

    /**
     * An earlier leader's step that is still running would free, as it ends, the values that a different step of this leader needs.
     *
     * @return whether there was such a step. It is forgotten, and must be cancelled with all that run beside it
     */
    boolean dropInheritedUseOfValues() {
        if (!lastIsInherited
                || last.filter(own -> own.usesValues() && own.isRunning()).isEmpty()) {
            return false;
        }
        last.ifPresent(Evaluation::free);
        last = Optional.empty();
        return true;
    }

    /** Whether any step of the attempt has kept or recalled a row-length value. */
    boolean usedValues() {
        return usedValues;
    }

    void forget() {
        Stream.concat(last.stream(), interrupted.stream()).forEach(Evaluation::free);
        last = Optional.empty();
        interrupted = Optional.empty();
    }
}

package org.larkspur.language.value;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Optional;
import org.larkspur.algebra.Lineage;

/** Recent questions by lineage, so that no aggregate is asked twice. */
final class Memo {
    private static final int MAX_QUESTIONS = 1024;
    private static final long MAX_CELLS = 1 << 20;

    private final LinkedHashMap<Lineage, PendingAggregate> questions = new LinkedHashMap<>(16, 0.75f, true);
    private long cells;
    private int trip;

    Optional<PendingAggregate> find(Lineage lineage) {
        PendingAggregate known = questions.get(lineage);
        if (known != null) {
            known.lastTrip = trip;
        }
        return Optional.ofNullable(known);
    }

    PendingAggregate add(Lineage lineage, long size) {
        PendingAggregate question = new PendingAggregate(size, trip + 1);
        question.lastTrip = trip;
        questions.put(lineage, question);
        cells += size;
        return question;
    }

    /** What was used since the last trip always stays: a blocked operation asks for it again when it is rerun. */
    void startTrip() {
        Iterator<PendingAggregate> oldest = questions.values().iterator();
        while (questions.size() > MAX_QUESTIONS || cells > MAX_CELLS) {
            PendingAggregate question = oldest.next();
            if (question.lastTrip == trip) {
                break;
            }
            cells -= question.cells;
            oldest.remove();
        }
        trip++;
    }
}

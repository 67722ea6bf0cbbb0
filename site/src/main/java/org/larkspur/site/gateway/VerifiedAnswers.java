package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.gate.Verdict;

/** Answers whose blocks were found sound after they had been read. To give one again takes no further check. */
final class VerifiedAnswers {
    private static final int MOST_ANSWERS = 4096;

    private final Lru<Lineage, Boolean> known = new Lru<>(MOST_ANSWERS);

    /** Each name covers the answer's content, so a table that was built again and came out otherwise is not known. */
    static List<Lineage> namesOf(DataVersion version, List<Lineage> fragments, List<Verdict> verdicts) {
        List<Lineage> names = new ArrayList<>();
        for (int i = 0; i < verdicts.size(); i++) {
            Lineage.Builder name = Lineage.of("answer").add(version.name()).add(fragments.get(i));
            names.add((switch (verdicts.get(i).answer()) {
                        case MomentTable table -> name.add(SentTables.contentOf(table));
                        case Cells cells -> name.add(cells.values().lineage());
                        case Refusal refusal -> name.add(refusal.name());
                        case Answer.Forgotten _ -> name;
                    })
                    .build());
        }
        return names;
    }

    synchronized boolean containsAll(List<Lineage> names) {
        return names.stream().allMatch(name -> known.find(name).isPresent());
    }

    synchronized void addAll(List<Lineage> names) {
        names.forEach(name -> known.keep(name, true));
    }
}

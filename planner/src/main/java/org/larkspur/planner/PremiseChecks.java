package org.larkspur.planner;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.Stage;

/** The premises that one run has yet to have confirmed. They go with the next round trip, so the script need not wait. */
final class PremiseChecks {
    private static final int MOST_UNASKED = 64;
    private static final int REMEMBERED = 256;

    private final Lru<Lineage, Boolean> seen = new Lru<>(REMEMBERED);
    private final List<PlanNode.Premise> premises = new ArrayList<>();
    private final List<Question> questions = new ArrayList<>();
    private final Set<Stage> stages = EnumSet.noneOf(Stage.class);

    void add(PlanNode.Premise premise, CallSite origin) {
        stages.add(premise.stage());
        Question count = Question.of(premise.count(), origin);
        Lineage name = count.fragment().lineage();
        if (seen.find(name).isEmpty()) {
            seen.keep(name, true);
            premises.add(premise);
            questions.add(count);
        }
    }

    /** The stage that has regrouped a product's terms by fusing it, which always rests on a premise. */
    Optional<Stage> regroupingStage() {
        return Optional.of(Stage.FUSION).filter(stages::contains);
    }

    boolean isFull() {
        return questions.size() >= MOST_UNASKED;
    }

    List<Question> questions() {
        return questions;
    }

    /** The stage of a premise that has failed. A refusal confirms nothing: the rows that break a bound may be too few to count. */
    Optional<Stage> answer(List<Reply> replies) {
        for (int i = 0; i < replies.size(); i++) {
            long allRows = premises.get(i).count().partials().map().getFirst().rows();
            if (!(replies.get(i) instanceof Reply.Value(Matrix count, Optional<Matrix> _)
                    && Bound.isConfirmedBy(count, allRows))) {
                return Optional.of(premises.get(i).stage());
            }
        }
        premises.clear();
        questions.clear();
        return Optional.empty();
    }
}

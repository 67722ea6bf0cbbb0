package org.larkspur.accuracy.loops;

import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.language.Demand;
import org.larkspur.planner.ModelQuestions;
import org.larkspur.planner.Planner;
import org.larkspur.planner.loops.LogisticAggregate;

/** The model of a script's first gradient. A loss of any other, such as that of rows held out, is an ordinary aggregate. */
final class OwnModel {
    private final Planner planner;
    private ModelQuestions questions;

    OwnModel(Planner planner) {
        this.planner = planner;
    }

    void learn(Demand demand, LogisticAggregate found) {
        if (questions == null && found.isGradientOfColumns()) {
            questions = planner.questionsOf(found.model(), demand);
        }
    }

    boolean has(LogisticAggregate found) {
        return found.isGradientOfColumns() || (questions != null && questions.isOfTheModel(found));
    }

    ModelQuestions questions() {
        Unproved.unless(questions != null, "it has too few turns");
        return questions;
    }
}

package org.larkspur.prediction.runtime;

import java.util.Arrays;
import java.util.Optional;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.planner.Question;

/** A question of the script's own run, and the reply that it got, whether from the sites or from a surrogate. */
record AnsweredQuestion(Question question, Combined reply) {
    /** The sum, unless the reply is a refusal or a table, or is not finite. */
    static Optional<Total> totalOf(Combined reply) {
        return reply instanceof Combined.Summed(Total total)
                        && Arrays.stream(total.sum().values()).allMatch(Double::isFinite)
                ? Optional.of(total)
                : Optional.empty();
    }

    /** About the memory that it takes, in doubles. The question's coefficients are as many as a gradient's cells. */
    long cells() {
        return 256 + 2 * reply.bytes() / Double.BYTES;
    }
}

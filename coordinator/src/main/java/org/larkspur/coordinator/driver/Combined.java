package org.larkspur.coordinator.driver;

import java.util.Map;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.language.Rounding;
import org.larkspur.planner.Reply;

/** An aggregate's value for the script, and for each of its twins. */
sealed interface Combined {
    Reply reply();

    Reply replyToTwin(Rounding rounding);

    /** A refusal or an extreme, which no order of summing would change. */
    record Exact(Reply reply) implements Combined {
        @Override
        public Reply replyToTwin(Rounding rounding) {
            return reply;
        }
    }

    record Summed(Total total) implements Combined {
        @Override
        public Reply reply() {
            return new Reply.Value(total.sum());
        }

        @Override
        public Reply replyToTwin(Rounding rounding) {
            return new Reply.Value(total.disturbed(rounding));
        }
    }

    /** Many jobs use one table, so the twins' copies of it are shared too. */
    record Tabled(Matrix leftPivot, Matrix rightPivot, Total total, Map<Rounding, Reply> forTwins) implements Combined {
        @Override
        public Reply reply() {
            return new Reply.Table(new MomentTable(leftPivot, rightPivot, total.sum()));
        }

        @Override
        public Reply replyToTwin(Rounding rounding) {
            return forTwins.computeIfAbsent(
                    rounding, _ -> new Reply.Table(new MomentTable(leftPivot, rightPivot, total.disturbed(rounding))));
        }
    }
}

package org.larkspur.gate;

import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Refusal;

/** What the gate says of one fragment. */
public sealed interface Verdict permits Cleared, Verdict.Refused, Verdict.Forgotten {
    /** What the coordinator is told. */
    Answer answer();

    record Refused(Refusal refusal) implements Verdict {
        @Override
        public Answer answer() {
            return refusal;
        }
    }

    /** The fragment recalls a value that the site does not hold. */
    record Forgotten() implements Verdict {
        @Override
        public Answer answer() {
            return new Answer.Forgotten();
        }
    }
}

package org.larkspur.algebra.approval;

import java.util.List;

/**
 * The fragments that one script may send, as a grammar. Values are numbered, each step says how one may be made from
 * others, and a value may have several steps. So a few steps describe a recipe that grows with every turn of a loop.
 */
public record Approval(Subject subject, List<Step> steps, List<Aggregate> aggregates) {
    public Approval {
        steps = List.copyOf(steps);
        aggregates = List.copyOf(aggregates);
    }

    /** @param operator in the words of {@link CanonicalText} */
    public record Step(int value, String operator, List<Integer> inputs) {
        public Step {
            inputs = List.copyOf(inputs);
        }
    }

    /**
     * @param kind in the words of {@link CanonicalText}
     * @param filters in any order
     */
    public record Aggregate(String kind, List<Integer> filters, List<Integer> operands) {
        public Aggregate {
            filters = List.copyOf(filters);
            operands = List.copyOf(operands);
        }
    }
}

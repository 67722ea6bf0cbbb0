package org.larkspur.algebra.library;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a missing cell means in a formula's conditions. DML takes it for true. In a formula it is neither true nor false, as
 * in SQL, so a row without the flag {@code secured} meets neither {@code secured} nor {@code !secured}.
 */
final class Gaps {
    private static final Formula ZERO = new Formula.Literal(0);

    private Gaps() {}

    /** A formula that is used as a value, with the conditions inside it rewritten. */
    static Formula inValue(Formula formula) {
        if (!(formula instanceof Formula.Call call)) {
            return formula;
        }
        return call.isCallOf("!", "&", "|")
                ? inCondition(call, false)
                : new Formula.Call(
                        call.function(),
                        call.operands().stream().map(Gaps::inValue).toList());
    }

    /** A formula that is used as a condition, rewritten so that no missing cell makes it true. */
    static Formula inCondition(Formula formula) {
        return inCondition(formula, false);
    }

    /** @param negated whether it lies under an odd number of {@code !}. There DML's own reading makes the whole false */
    private static Formula inCondition(Formula formula, boolean negated) {
        if (formula instanceof Formula.Call call && call.isCallOf("!", "&", "|")) {
            return new Formula.Call(
                    call.function(),
                    call.operands().stream()
                            .map(operand -> inCondition(operand, negated != call.isCallOf("!")))
                            .toList());
        }
        Formula value = inValue(formula);
        return negated || isTest(value) || value instanceof Formula.Literal
                ? value
                : new Formula.Call(">", List.of(new Formula.Call("abs", List.of(value)), ZERO));
    }

    /**
     * The argument that has {@code is.nan} of each column that a label's conditions test, if there is any. A column under
     * {@code is.nan} or {@code fillna} is left out, since the label says what its gaps mean.
     */
    static Optional<String> testedBy(Formula label) {
        Set<String> provided = namesUnder(label.parts().filter(part -> part.isCallOf("is.nan", "fillna", "site")))
                .collect(Collectors.toSet());
        return namesUnder(label.parts().filter(Gaps::isTest))
                .distinct()
                .filter(name -> !provided.contains(name))
                .map(name -> "is.nan(`" + name.replace("\\", "\\\\").replace("`", "\\`") + "`)")
                .reduce((some, next) -> some + ", " + next);
    }

    private static Stream<String> namesUnder(Stream<Formula> formulas) {
        return formulas.flatMap(Formula::parts)
                .flatMap(part -> part instanceof Formula.Name(String name) ? Stream.of(name) : Stream.empty());
    }

    /** Whether it gives 0 or 1 in every row. */
    private static boolean isTest(Formula formula) {
        return formula.isCallOf("!", "&", "|", "<", "<=", ">", ">=", "==", "!=", "in", "is.nan", "site");
    }
}

package org.larkspur.language.syntax;

import java.util.List;
import java.util.stream.Stream;

/** An expression. */
public sealed interface Expr {
    int line();

    /** @param value a Long, a Double, a Boolean or a String */
    record Literal(Object value, int line) implements Expr {}

    record Variable(String name, int line) implements Expr {}

    /** {@code $name}. */
    record Argument(String name, int line) implements Expr {}

    /**
     * A call, an operator, or indexing (the functions {@code [} and {@code [<-}).
     *
     * @param height of the tree, which the parser bounds so that later stages may recurse
     */
    record Application(String function, List<Operand> operands, int line, int height) implements Expr {
        static Application of(String function, List<Operand> operands, int line) {
            int below = 0;
            for (Operand operand : operands) {
                below = Math.max(below, operand.value() instanceof Application inner ? inner.height : 0);
            }
            return new Application(function, List.copyOf(operands), line, below + 1);
        }

        public static Application of(String function, int line, Expr... operands) {
            return of(function, Stream.of(operands).map(Operand::unnamed).toList(), line);
        }

        public Expr operand(int index) {
            return operands.get(index).value();
        }
    }

    /** @param name empty if it is given by position */
    record Operand(String name, Expr value) {
        static Operand unnamed(Expr value) {
            return new Operand("", value);
        }
    }
}

package org.larkspur.algebra.library;

/**
 * A derived number that orders the rows as another formula does, or the other way round. For {@code log(debt)} that
 * {@code base} is {@code debt}, and for {@code debt / income} it is {@code income / debt}.
 */
public record Curve(Kind kind, Formula base) {
    private static final Formula ONE = new Formula.Literal(1);

    /** Scripts know these by their positions, from 0. */
    public enum Kind {
        NONE,
        LOG,
        LOG_OF_ONE_MORE,
        ROOT,
        SQUARE,
        INVERSE;

        public double of(double base) {
            return switch (this) {
                case NONE -> base;
                case LOG -> Math.log(base);
                case LOG_OF_ONE_MORE -> Math.log(1 + base);
                case ROOT -> Math.sqrt(base);
                case SQUARE -> base * base;
                case INVERSE -> 1 / base;
            };
        }

        public double inverseOf(double image) {
            return switch (this) {
                case NONE, INVERSE -> of(image);
                case LOG -> Math.exp(image);
                case LOG_OF_ONE_MORE -> Math.expm1(image);
                case ROOT -> SQUARE.of(image);
                case SQUARE -> ROOT.of(image);
            };
        }
    }

    /** It looks through {@code finite}. Any other formula is its own base. */
    public static Curve of(Formula formula) {
        Curve none = new Curve(Kind.NONE, formula);
        if (!(formula instanceof Formula.Call call)) {
            return none;
        }
        Formula first = call.operand(0);
        if (call.isCallOf("finite")) {
            return of(first);
        } else if (call.isCallOf("log") && first instanceof Formula.Call sum && sum.isCallOf("+")) {
            Formula other =
                    sum.operands().getFirst().equals(ONE) ? sum.operands().getLast() : sum.operand(0);
            return sum.operands().contains(ONE) && other instanceof Formula.Name
                    ? new Curve(Kind.LOG_OF_ONE_MORE, other)
                    : none;
        } else if (!(first instanceof Formula.Name)) {
            return none;
        }
        Formula last = call.operands().getLast();
        return switch (call.function()) {
            case "log" -> new Curve(Kind.LOG, first);
            case "sqrt" -> new Curve(Kind.ROOT, first);
            case "^" -> last.equals(new Formula.Literal(2)) ? new Curve(Kind.SQUARE, first) : none;
            case "/" ->
                last instanceof Formula.Name
                        ? new Curve(
                                Kind.INVERSE,
                                new Formula.Call("/", call.operands().reversed()))
                        : none;
            default -> none;
        };
    }
}

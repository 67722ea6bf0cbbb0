package org.larkspur.language.builtin;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.language.operator.Axis;
import org.larkspur.language.operator.Decisions;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.MatrixProduct;
import org.larkspur.language.operator.Reductions;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.ValueText;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** The operators, and the functions of cells. They run wherever their operands are. */
final class Arithmetic {
    private Arithmetic() {}

    static void defineIn(Library library) {
        for (BinaryOp function : EnumSet.complementOf(EnumSet.of(BinaryOp.MIN, BinaryOp.MAX))) {
            library.define(function.symbol(), "x, y", call -> operator(call, function));
        }
        for (UnaryOp function : UnaryOp.values()) {
            switch (function) {
                case NEGATE -> library.define("unary -", "x", 1, call -> unary(call, function, "x"));
                case LOG -> library.define("log", "x, base?", Arithmetic::log);
                default -> library.define(namesOf(function), "X", call -> unary(call, function, "X"));
            }
        }
        library.define(LevelCodes.AS_NUMBERS, "x, y", 1, call -> operator(call, BinaryOp.ADD));
        library.define("%*%", "x, y", call -> MatrixProduct.times(call.graph(), call.value("x"), call.value("y")));
        library.define("ifelse", "test, yes, no", Arithmetic::ifElse);
        library.define("outer", "x, y, op", Arithmetic::outer);
        library.define("ppred", "x, y, op", call -> operator(call, named(call)));
        library.define(
                "replace",
                "target, pattern, replacement",
                call -> QuotedValues.ifInDays(
                        call.graph(),
                        Elementwise.choose(
                                call.graph(), matches(call), call.scalar("replacement"), call.value("target")),
                        call.all()));
        library.define(
                "contains",
                "target, pattern",
                call -> call.apply(
                        BinaryOp.GREATER,
                        Reductions.fold(
                                call.graph(),
                                RowFold.SUM,
                                Axis.ALL,
                                QuotedValues.ifInDays(call.graph(), matches(call), call.all())),
                        Central.ZERO));
    }

    private static String namesOf(UnaryOp function) {
        return switch (function) {
            case NOT -> "!";
            case CEIL -> "ceil ceiling";
            case IS_NAN -> "is.nan isNaN is.na isNA";
            case IS_INFINITE -> "is.infinite isInf";
            default -> function.name().toLowerCase(Locale.ROOT);
        };
    }

    private static Value unary(Call call, UnaryOp function, String parameter) {
        return Elementwise.unary(call.graph(), function, call.value(parameter));
    }

    private static Value operator(Call call, BinaryOp function) {
        Value left = Conversions.unwrapped(call.value("x"));
        Value right = Conversions.unwrapped(call.value("y"));
        if (function.isLogical() && isMatrix(left) && right instanceof Text) {
            return QuotedValues.compare(call, left, call.text("y"), code -> call.apply(function, left, code));
        } else if (function.isLogical() && isMatrix(right) && left instanceof Text) {
            return QuotedValues.compare(call, right, call.text("x"), code -> call.apply(function, code, right));
        } else if (left instanceof Text || right instanceof Text) {
            if (function == BinaryOp.ADD) {
                return ValueText.join(call.graph(), call.wording(left), call.wording(right));
            }
            if (function.equates()) {
                return Central.truth(call.text("x").equals(call.text("y")) == (function == BinaryOp.EQUAL));
            }
        } else if (function.isLogical() || function == BinaryOp.MIN || function == BinaryOp.MAX) {
            if (!call.hasOnlyNumbers()) {
                MatchingLevels.requireSameLevels(List.of(left, right));
            }
            if ((function == BinaryOp.AND || function == BinaryOp.OR)
                    && left instanceof Central one
                    && right instanceof Central other) {
                return Decisions.connect(call.graph(), function, one, other);
            }
            Value result = call.apply(function, left, right);
            return call.hasOnlyNumbers() ? result : QuotedValues.ifInDays(call.graph(), result, List.of(left, right));
        }
        return call.apply(function, left, right);
    }

    private static Value log(Call call) {
        Value natural = unary(call, UnaryOp.LOG, "x");
        return call.has("base") ? call.apply(BinaryOp.DIVIDE, natural, unary(call, UnaryOp.LOG, "base")) : natural;
    }

    /** A test that is a plain truth value picks between whole matrices, whatever their shapes, as it does strings. */
    private static Value ifElse(Call call) {
        Value yes = call.value("yes");
        Value no = call.value("no");
        boolean picks = isScalar(call.value("test")) && !isScalar(yes) && !isScalar(no);
        if (picks && call.value("test") instanceof Central test && !test.isKnown() && areAlike(yes, no)) {
            return Decisions.pick(call.graph(), test, yes, no);
        }
        if (yes instanceof Text || no instanceof Text || picks) {
            return call.number("test") != 0 ? yes : no;
        }
        MatchingLevels.requireSameLevels(List.of(yes, no));
        return Elementwise.choose(call.graph(), call.value("test"), yes, no);
    }

    /** Whether a choice cell by cell gives just what picking one would, so that the test need not be waited for. */
    private static boolean areAlike(Value yes, Value no) {
        boolean fit = switch (yes) {
            case Central one
            when no instanceof Central other -> one.rows() == other.rows() && one.cols() == other.cols();
            case Rows one
            when no instanceof Rows other ->
                one.width() == other.width()
                        && one.transposed() == other.transposed()
                        && one.set().base().liesWith(other.set().base())
                        && one.set().filters().equals(other.set().filters());
            case Rows one when no instanceof Filled other -> standsBeside(other, one);
            case Filled one when no instanceof Rows other -> standsBeside(one, other);
            default -> false;
        };
        return fit && MatchingLevels.haveSameLevels(List.of(yes, no)) && TextColumns.faceEachOther(yes, no);
    }

    private static boolean standsBeside(Filled constant, Rows rows) {
        return constant.width() == rows.width()
                && constant.transposed() == rows.transposed()
                && rows.set().filters().isEmpty()
                && constant.height().isKnown()
                && constant.height().number() == rows.set().base().rows();
    }

    private static boolean isMatrix(Value value) {
        return value instanceof Rows || (value instanceof Central central && !central.isScalar());
    }

    private static boolean isScalar(Value value) {
        return value instanceof Central central && central.isScalar();
    }

    private static Value outer(Call call) {
        Value column = call.value("x");
        Value row = call.value("y");
        Central width = Shapes.width(call.graph(), column);
        Central height = Shapes.height(call.graph(), row);
        if (!width.isKnown() || width.number() != 1 || !height.isKnown() || height.number() != 1) {
            throw Errors.shapes("outer, which takes a column and a row,", column, row);
        }
        return operator(call, named(call));
    }

    private static BinaryOp named(Call call) {
        String symbol = call.text("op");
        return Stream.of(BinaryOp.values())
                .filter(function -> function.symbol().equals(symbol))
                .findAny()
                .orElseThrow(() -> Errors.script("op is not an operator", "Give one such as \"==\" or \"*\"."));
    }

    private static Value matches(Call call) {
        return Double.isNaN(call.number("pattern"))
                ? unary(call, UnaryOp.IS_NAN, "target")
                : call.apply(BinaryOp.EQUAL, call.value("target"), call.scalar("pattern"));
    }
}

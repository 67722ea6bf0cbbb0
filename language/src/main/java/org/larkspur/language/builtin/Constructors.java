package org.larkspur.language.builtin;

import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.operator.Discontinuities;
import org.larkspur.language.operator.RangeRules;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.Span;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Positions;
import org.larkspur.language.value.RangeRule;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** The functions that make a matrix out of nothing. */
final class Constructors {
    private static final int WORK_OF_A_DRAW = 10;

    private static final Pattern SPACES = Pattern.compile("\\s+");

    private Constructors() {}

    static void defineIn(Library library) {
        library.define("matrix", "data, rows, cols, byrow?", Constructors::matrix);
        library.define("seq", "from, to, incr?", Constructors::seq);
        library.define("rand Rand", "rows, cols, min?, max?, pdf?, sparsity?, seed?", Constructors::rand);
    }

    private static Value matrix(Call call) {
        if (call.value("data") instanceof Central data && data.size() == 1) {
            return constant(call, data);
        }
        if (call.value("data") instanceof Rows rows && keepsShape(call, rows)) {
            return rows;
        }
        boolean spelt = call.value("data") instanceof Text;
        if (spelt && !call.flag("byrow", true)) {
            throw Errors.script(
                    "the numbers in a string fill a matrix row by row",
                    "Leave byrow out, swap rows and cols, and take t().");
        }
        Central data = spelt ? Central.of(parse(call)) : call.central("data");
        long rows = call.size("rows");
        long cols = call.size("cols");
        if ((double) rows * cols != data.size()) {
            throw Errors.script(
                    data.size() + " values do not fill a " + rows + " x " + cols + " matrix", "Check rows and cols.");
        }
        Supplier<Matrix> recipe = call.flag("byrow", true)
                ? () -> new Matrix((int) rows, (int) cols, data.matrix().values())
                : () -> new Matrix(
                                (int) cols,
                                (int) rows,
                                data.matrix().transpose().values())
                        .transpose();
        return call.graph().matrix("matrix", rows, cols, recipe, data);
    }

    private static boolean keepsShape(Call call, Rows rows) {
        if (call.size(rows.transposed() ? "rows" : "cols") != rows.width()) {
            return false;
        }
        Central claimed = call.scalar(rows.transposed() ? "cols" : "rows");
        Central actual = rows.set().count(call.graph());
        Supplier<LarkspurException> fault = () -> Errors.script("the values do not fill the matrix", "Check its size.");
        call.graph().check(() -> claimed.number() == actual.number(), fault, claimed, actual);
        return true;
    }

    private static Value constant(Call call, Central cell) {
        boolean tall = Shapes.mayCountBorrowers(call.graph(), call.scalar("rows"));
        if (tall || Shapes.mayCountBorrowers(call.graph(), call.scalar("cols"))) {
            Central row = call.tabulate(1, call.size(tall ? "cols" : "rows"), (_, _) -> cell.number(), cell);
            return new Filled(height(call, tall ? "rows" : "cols"), row, !tall);
        }
        return call.tabulate(call.size("rows"), call.size("cols"), (_, _) -> cell.number(), cell);
    }

    /** A count of rows stays the very node that it is, by which its cohort is recognized. */
    private static Central height(Call call, String parameter) {
        Central given = call.scalar(parameter);
        if (call.graph().countedBy(given).isPresent()) {
            return given;
        }
        Discontinuities jumps = Discontinuities.at(call.graph(), given);
        Supplier<Matrix> whole = () -> {
            if (!(given.number() >= 0)) {
                throw Errors.script("a matrix cannot have a negative size", "Give a whole number from 0.");
            }
            if (given.type() != Central.Type.INTEGER) {
                jumps.atWholes(given.number());
            }
            return Matrix.scalar(Span.whole(given.number()));
        };
        return call.graph().compute("as.integer", Central.Type.INTEGER, 1, 1, RangeRules.cast(false, whole), given);
    }

    private static Matrix parse(Call call) {
        String text = call.text("data");
        call.graph().meter().allocate(16L * text.length());
        return Matrix.row(SPACES.splitAsStream(text.strip())
                .filter(word -> !word.isEmpty())
                .mapToDouble(Conversions::parseNumber)
                .toArray());
    }

    private static Value seq(Call call) {
        double from = call.bound("from", 1);
        if (from == 1 && call.number("incr", 1) == 1 && Shapes.mayCountBorrowers(call.graph(), call.scalar("to"))) {
            Central last = call.scalar("to");
            return new Positions(
                    call.has("incr")
                            ? call.graph()
                                    .provided(
                                            last,
                                            call.graph()
                                                    .verdict(() -> last.number() >= 1, Constructors::wrongWay, last))
                            : last);
        }
        double to = call.bound("to", 1);
        double step = call.number("incr", from <= to ? 1 : -1);
        long length = LoopRanges.length(call, from, to, step);
        if (length == 0) {
            throw wrongWay();
        }
        if (call.graph().ranges().isEmpty()) {
            return call.tabulate(length, 1, (row, _) -> from + row * step);
        }
        // The cells are to have the ranges of the start and the step.
        Central first = call.scalar("from");
        Central stride = LoopRanges.stepOf(call, step);
        Supplier<Matrix> recipe =
                () -> Cellwise.tabulate((int) length, 1, (row, _) -> first.number() + row * stride.number());
        return call.graph().matrix("seq", length, 1, RangeRule.MONOTONE.beside("seq", recipe), first, stride);
    }

    private static LarkspurException wrongWay() {
        return Errors.script("the step of seq leads away from its end", "Change the sign of the step.");
    }

    /** The same numbers in every run, since the perturbed runs and a later attempt must draw what this run does. */
    private static Value rand(Call call) {
        long rows = call.size("rows");
        long cols = call.size("cols");
        double min = call.bound("min", 0);
        double max = call.bound("max", 1);
        double sparsity = call.number("sparsity", 1);
        String pdf = call.text("pdf", "uniform");
        long seed = (long) call.number("seed", -1);
        if (!pdf.equals("uniform") && !pdf.equals("normal")) {
            throw Errors.unsupported("this pdf of rand", "Use \"uniform\" or \"normal\".");
        }
        if (pdf.equals("normal") && (call.number("min", 0) != 0 || call.number("max", 1) != 1)) {
            throw Errors.script("normal numbers have no min or max", "Leave them out, and scale the result.");
        }
        if (!(sparsity >= 0 && sparsity <= 1)) {
            throw Errors.script("rand needs a sparsity from 0 to 1", "Give the share of cells that are not zero.");
        }
        // The cells are to have the ranges of the bounds.
        boolean ranged = call.graph().ranges().isPresent();
        Central low = ranged && call.has("min") ? call.scalar("min") : Central.number(min);
        Central high = ranged && call.has("max") ? call.scalar("max") : Central.number(max);
        // Bounds that are equal may be so by rounding, which Call.number makes the ranges judge.
        if (pdf.equals("uniform") && min == max && call.number("min", 0) == call.number("max", 1) && sparsity == 1) {
            return constant(call, low);
        }
        long start = seed == -1 ? call.graph().effects().nextSeed() : seed;
        Supplier<Matrix> recipe = () -> {
            SplittableRandom random = new SplittableRandom(start);
            double least = low.number();
            double width = high.number() - least;
            return Cellwise.tabulate((int) rows, (int) cols, (_, _) -> {
                double cell = pdf.equals("normal") ? random.nextGaussian() : least + width * random.nextDouble();
                return random.nextDouble() < sparsity ? cell : 0;
            });
        };
        Value drawn = call.graph()
                .matrix(call.name(), rows, cols, RangeRule.MONOTONE.beside("rand " + start, recipe), low, high);
        call.graph().meter().work((double) WORK_OF_A_DRAW * rows * cols);
        return drawn;
    }
}

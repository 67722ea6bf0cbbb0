package org.larkspur.language.builtin;

import java.util.function.Supplier;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.language.operator.Discontinuities;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.RangeRule;

/** What {@code for} is compiled to. A script cannot spell these names. */
public final class LoopRanges {
    public static final String BOUND = "for bound";
    public static final String STEP = "for step";
    public static final String LENGTH = "for length";

    private LoopRanges() {}

    static void defineIn(Library library) {
        library.define(BOUND, "x", 1, LoopRanges::bound);
        library.define(STEP, "from, to", 1, call -> Central.integer(call.number("from") <= call.number("to") ? 1 : -1));
        library.define(
                LENGTH,
                "from, to, step",
                1,
                call -> Central.integer(length(call, call.number("from"), call.number("to"), call.number("step"))));
    }

    /** A loop without a step counts in whole numbers, and drops the fractions of its bounds. */
    private static Central bound(Call call) {
        if (!Double.isFinite(call.number("x"))) {
            throw endless();
        }
        Central given = call.scalar("x");
        // Only a rehearsal gets here without the number.
        return given.isKnown() ? Conversions.cast(call.graph(), given, Central.Type.INTEGER) : given;
    }

    /** SystemDS's rule, to the last bit: seq(0.1, 0.6, 0.1) reaches 0.6, but seq(0, 0.3, 0.1) stops at 0.2, since 3 * 0.1 > 0.3. */
    static long length(Call call, double from, double to, double step) {
        double steps = to / step - from / step;
        if (!Double.isFinite(steps) || !Double.isFinite(step)) {
            throw endless();
        }
        Central[] bounds = call.all().stream()
                .filter(bound -> bound instanceof Central number && number.type() != Central.Type.INTEGER)
                .toArray(Central[]::new);
        if (bounds.length > 0) {
            Discontinuities.at(call.graph(), bounds).atWholes(steps);
        }
        if (bounds.length > 0 && call.graph().ranges().isPresent()) {
            requireOneLength(call, step);
        }
        return lengthOf(from, to, step);
    }

    /** The step, which the script may have left out. */
    static Central stepOf(Call call, double step) {
        return call.all().size() == 3
                ? call.scalar(call.name().equals(LENGTH) ? "step" : "incr")
                : Central.number(step);
    }

    private static void requireOneLength(Call call, double given) {
        Central from = call.scalar("from");
        Central to = call.scalar("to");
        Central step = stepOf(call, given);
        RangeRule rule = LoopRanges::lengths;
        Supplier<Matrix> recipe = () -> Matrix.scalar(lengthOf(from.number(), to.number(), step.number()));
        Central length =
                call.graph().compute(LENGTH, Central.Type.INTEGER, 1, 1, rule.beside(LENGTH, recipe), from, to, step);
        call.graph().decides(length, "the length of a sequence", Range::isOpen);
    }

    /** A step that was made by halving the ends, as in seq(-s, s, s / 2), divides them in every engine. */
    private static RangedMatrix lengths(RangeRule.Step operands) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(operands.result());
        RangedMatrix step = operands.input(2);
        if (!isDoubled(step, operands.input(0)) || !isDoubled(step, operands.input(1))) {
            Range lengths = Range.of(operands.result().get(0, 0));
            for (int corner = 0; corner < 8; corner++) {
                double[] ends = new double[3];
                for (int i = 0; i < ends.length; i++) {
                    Range range = operands.input(i).full().get(0);
                    ends[i] = (corner >> i & 1) == 0 ? range.low() : range.high();
                }
                lengths = lengths.with(lengthOf(ends[0], ends[1], ends[2]));
            }
            ranges.both(0, lengths);
        }
        return ranges.build();
    }

    private static boolean isDoubled(RangedMatrix step, RangedMatrix end) {
        double ratio = Math.abs(end.value().get(0, 0) / step.value().get(0, 0));
        return end.isExact() ? ratio == 0 : !step.isExact() && ratio == Math.scalb(1.0, Math.getExponent(ratio));
    }

    private static long lengthOf(double from, double to, double step) {
        if (step > 0 ? from > to : from < to) {
            return 0;
        }
        double count = Math.floor(to / step - from / step) + 1;
        double next = from + count * step;
        return (long) ((step > 0 ? next <= to : next >= to) ? count + 1 : count);
    }

    private static LarkspurException endless() {
        return Errors.script("the range never ends", "Give finite bounds, and a step that is not zero.");
    }
}

package org.larkspur.language.builtin;

import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.operator.Discontinuities;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;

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
        if (step > 0 ? from > to : from < to) {
            return 0;
        }
        double count = Math.floor(steps) + 1;
        double next = from + count * step;
        return (long) ((step > 0 ? next <= to : next >= to) ? count + 1 : count);
    }

    private static LarkspurException endless() {
        return Errors.script("the range never ends", "Give finite bounds, and a step that is not zero.");
    }
}

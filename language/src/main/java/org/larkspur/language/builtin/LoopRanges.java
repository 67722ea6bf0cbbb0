package org.larkspur.language.builtin;

import org.larkspur.language.operator.Discontinuities;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;

/** What {@code for} is compiled to. A script cannot spell these names. */
public final class LoopRanges {
    public static final String STEP = "for step";
    public static final String LENGTH = "for length";

    private LoopRanges() {}

    static void defineIn(Library library) {
        library.define(STEP, "from, to", 1, call -> Central.integer(call.number("from") <= call.number("to") ? 1 : -1));
        library.define(
                LENGTH,
                "from, to, step",
                1,
                call -> Central.integer(length(call, call.number("from"), call.number("to"), call.number("step"))));
    }

    /** A fractional step is rounded as in SystemDS, where seq(0, 0.3, 0.1) stops at 0.2. */
    static long length(Call call, double from, double to, double step) {
        double steps = step == Math.rint(step) ? (to - from) / step : to / step - from / step;
        if (!Double.isFinite(steps)) {
            throw Errors.script("the range never ends", "Give finite bounds, and a step that is not zero.");
        }
        Central[] bounds = call.all().stream()
                .filter(bound -> bound instanceof Central number && number.type() != Central.Type.INTEGER)
                .toArray(Central[]::new);
        if (bounds.length > 0) {
            Discontinuities.at(call.graph(), bounds).atWholes(steps);
        }
        return steps < 0 ? 0 : (long) (Math.floor(steps) + 1);
    }
}

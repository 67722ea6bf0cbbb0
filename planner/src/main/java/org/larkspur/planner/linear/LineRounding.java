package org.larkspur.planner.linear;

import org.larkspur.language.Rounding;

/** Gives the coefficients of linear forms the rounding errors of one perturbed run. */
public final class LineRounding {
    private static final int MOST_COEFFICIENTS_KEPT = 1 << 13;

    final Rounding rounding;
    private final RecentLines<LinearColumn[]> recent = new RecentLines<>(this::disturbed, MOST_COEFFICIENTS_KEPT);

    public LineRounding(Rounding rounding) {
        this.rounding = rounding;
    }

    LinearColumn[] of(LinearColumn[] lines) {
        return recent.of(lines);
    }

    private LinearColumn[] disturbed(LinearColumn[] lines) {
        LinearColumn[] disturbed = new LinearColumn[lines.length];
        for (int i = 0; i < lines.length; i++) {
            disturbed[i] = lines[i].disturbed(rounding);
        }
        return disturbed;
    }
}

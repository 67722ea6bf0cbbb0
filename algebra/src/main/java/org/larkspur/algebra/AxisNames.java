package org.larkspur.algebra;

import java.util.List;

/** The names of a result's rows and columns. An axis without any has an empty list. */
public record AxisNames(List<String> rows, List<String> cols) {
    public static final AxisNames NONE = new AxisNames(List.of(), List.of());
}

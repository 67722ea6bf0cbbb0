package org.larkspur.language.builtin;

import java.util.Set;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Rows;

/** The functions of DML that Larkspur lacks. A script may name them, and fails only if it reaches one. */
public final class Unimplemented {
    /** A function of this many results can be assigned to any number of variables. */
    public static final int ANY_RESULTS = -1;

    /** No implementation could run these on values at the sites. */
    private static final Set<String> ON_SINGLE_ROWS = Set.of(
            "as.frame", "cumsumprod", "dist", "interQuantile", "interQuartileMean", "lu", "qr", "roll", "unique");

    private Unimplemented() {}

    static void defineIn(Library library) {
        for (String name : Resources.text("unimplemented.txt").split("\\s+")) {
            library.define(name, "name=...", ANY_RESULTS, call -> {
                if (ON_SINGLE_ROWS.contains(name) && call.further().stream().anyMatch(Rows.class::isInstance)) {
                    throw Errors.releasesRows(name);
                }
                throw Errors.unsupported(name, "Define it in the script; docs/language.md lists what is built in.");
            });
        }
    }
}

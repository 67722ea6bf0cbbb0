package org.larkspur.algebra.id;

import java.util.regex.Pattern;

/** Identifiers end up in file names, logs and certificates, so they keep to a harmless alphabet. */
final class Names {
    private static final Pattern HARMLESS = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,127}");

    private Names() {}

    static void check(String kind, String name) {
        if (!HARMLESS.matcher(name).matches()) {
            throw new IllegalArgumentException("a " + kind + " is 1 to 128 letters, digits or _ . @ -");
        }
    }
}

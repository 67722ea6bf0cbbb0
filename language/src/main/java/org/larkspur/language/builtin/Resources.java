package org.larkspur.language.builtin;

import org.larkspur.algebra.ShippedText;

/** The language's own text files. */
public final class Resources {
    private Resources() {}

    /** The built-ins that are written in DML. */
    public static String prelude() {
        return text("prelude.dml");
    }

    static String text(String name) {
        return ShippedText.beside(Resources.class, name);
    }
}

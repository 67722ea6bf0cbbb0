package org.larkspur.algebra.id;

import java.util.regex.Pattern;

/** The person against whom every release is logged. */
public record AnalystId(String name) {
    /** It may be an e-mail address, and so has a wider alphabet than the {@link Names} that name files. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@'+-]{0,127}");

    public AnalystId {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("the name of an analyst is 1 to 128 letters, digits or _ . @ ' + -");
        }
    }

    @Override
    public String toString() {
        return name;
    }
}

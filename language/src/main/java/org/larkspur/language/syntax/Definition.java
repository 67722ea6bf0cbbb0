package org.larkspur.language.syntax;

import java.util.List;
import java.util.Optional;

/** A function of the script's own. */
public record Definition(
        String name, List<Parameter> parameters, List<Parameter> results, List<Statement> body, int line) {

    public record Parameter(Declared type, String name, Optional<Expr> fallback) {}

    public enum Declared {
        MATRIX,
        INTEGER,
        DOUBLE,
        BOOLEAN,
        STRING,
        ANY
    }
}

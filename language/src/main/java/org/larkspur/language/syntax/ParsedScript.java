package org.larkspur.language.syntax;

import java.util.List;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** A script's functions, and the statements outside them. */
public record ParsedScript(List<Definition> definitions, List<Statement> statements) {
    private static final int MAX_CHARACTERS = 256 * 1024;

    /** @throws LarkspurException at the first fault */
    public static ParsedScript of(String text) {
        if (text.length() > MAX_CHARACTERS) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the script is longer than " + MAX_CHARACTERS + " characters",
                    "Use loops and functions for what repeats.");
        }
        return new StatementParser(new Tokens(text)).script();
    }
}

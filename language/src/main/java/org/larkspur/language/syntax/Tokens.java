package org.larkspur.language.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** The parsers' place in the script, and how deeply they have nested. */
final class Tokens {
    private static final int MAX_NESTING = 150;
    private static final Set<String> RESERVED =
            Set.of("if", "else", "while", "for", "parfor", "in", "function", "return", "TRUE", "FALSE");

    private final List<Token> tokens;
    private int at;
    private int nesting;

    Tokens(String text) {
        tokens = Lexer.tokens(text);
    }

    Token peek() {
        return peek(0);
    }

    /** A negative distance looks back. */
    Token peek(int distance) {
        return tokens.get(Math.clamp(at + distance, 0, tokens.size() - 1));
    }

    Token take() {
        Token token = peek();
        at++;
        return token;
    }

    boolean skip(String symbol) {
        boolean there = peek().is(symbol);
        at += there ? 1 : 0;
        return there;
    }

    void expect(String symbol) {
        if (!skip(symbol)) {
            throw expected("'" + symbol + "'");
        }
    }

    String name(String what) {
        if (peek().kind() != Token.Kind.NAME || RESERVED.contains(peek().text())) {
            throw expected(what);
        }
        return take().text();
    }

    /** Items with commas between them, up to and including the closing symbol. */
    <T> List<T> listUntil(String closing, Supplier<T> item) {
        List<T> items = new ArrayList<>();
        while (!skip(closing)) {
            if (!items.isEmpty() && !skip(",")) {
                throw expected("',' or '" + closing + "'");
            }
            items.add(item.get());
        }
        return List.copyOf(items);
    }

    <T> T nested(Supplier<T> part) {
        if (++nesting > MAX_NESTING) {
            throw tooLarge("the script nests more than " + MAX_NESTING + " deep");
        }
        T parsed = part.get();
        nesting--;
        return parsed;
    }

    LarkspurException tooLarge(String message) {
        return new LarkspurException(ErrorCode.LIMIT_EXCEEDED, message, "Give some of the parts names.", peek().line());
    }

    /** When a line breaks off, the fault is on that line and not on the one where it shows. */
    LarkspurException expected(String what) {
        return new LarkspurException(
                ErrorCode.SCRIPT_ERROR,
                "expected " + what + " but found " + peek(),
                "Look for a missing bracket, comma or operator.",
                peek(-1).line());
    }

    LarkspurException unexpected(String what) {
        return new LarkspurException(
                ErrorCode.SCRIPT_ERROR,
                "expected " + what + " but found " + peek(),
                "Look for a stray bracket, comma or operator.",
                peek().line());
    }
}

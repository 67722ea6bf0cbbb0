package org.larkspur.language.syntax;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** Cuts a script into tokens. As in SystemDS, a line break is only white space. */
final class Lexer {
    /** Each before any that it starts with. */
    private static final List<String> SYMBOLS = List.of(
            "%*%",
            "%/%", "%%", "<-", "<=", ">=", "==", "!=", "&&", "||", "+=", "+", "-", "*", "/", "^", "<", ">", "=", "!",
            "&", "|", "(", ")", "[", "]", "{", "}", ",", ";", ":");

    private final String text;
    private final List<Token> tokens = new ArrayList<>();
    private int at;
    private int line = 1;

    private Lexer(String text) {
        this.text = text;
    }

    static List<Token> tokens(String text) {
        Lexer lexer = new Lexer(text);
        while (lexer.at < text.length()) {
            lexer.next();
        }
        int lastLine = lexer.tokens.isEmpty() ? 1 : lexer.tokens.getLast().line();
        lexer.tokens.add(new Token(Token.Kind.END, "", lastLine));
        return lexer.tokens;
    }

    private void next() {
        char first = peek(0);
        if (Character.isWhitespace(first) || first == '\uFEFF') {
            skipTo(at + 1);
        } else if (first == '#') {
            int end = text.indexOf('\n', at);
            skipTo(end < 0 ? text.length() : end);
        } else if (text.startsWith("/*", at)) {
            int end = text.indexOf("*/", at + 2);
            if (end < 0) {
                throw error("this comment never ends", "Close it with */.");
            }
            skipTo(end + 2);
        } else if (first == '"' || first == '\'') {
            string(first);
        } else if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
            number();
        } else if (first == '$' && isWordPart(peek(1))) {
            at++;
            word(Token.Kind.ARGUMENT);
        } else if (isWordPart(first) && first != '.') {
            word(Token.Kind.NAME);
        } else {
            symbol();
        }
    }

    private void word(Token.Kind kind) {
        int start = at;
        while (isWordPart(peek(0)) || text.startsWith("::", at)) {
            at += peek(0) == ':' ? 2 : 1;
        }
        tokens.add(new Token(kind, text.substring(start, at), line));
    }

    private void number() {
        int start = at;
        digits();
        if (peek(0) == '.') {
            at++;
            digits();
        }
        int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
        if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
            at += 1 + sign;
            digits();
        }
        tokens.add(new Token(Token.Kind.NUMBER, text.substring(start, at), line));
        if (peek(0) == 'L' || peek(0) == 'l') {
            at++;
        }
    }

    private void digits() {
        while (isDigit(peek(0))) {
            at++;
        }
    }

    private void string(char quote) {
        StringBuilder contents = new StringBuilder();
        int end = at + 1;
        while (end < text.length() && text.charAt(end) != quote) {
            char next = text.charAt(end++);
            contents.append(next == '\\' && end < text.length() ? unescape(text.charAt(end++)) : next);
        }
        if (end == text.length()) {
            throw error("this string never ends", "Close it with " + quote + ".");
        }
        tokens.add(new Token(Token.Kind.STRING, contents.toString(), line));
        skipTo(end + 1);
    }

    private static char unescape(char escaped) {
        int known = "ntrbf".indexOf(escaped);
        return known < 0 ? escaped : "\n\t\r\b\f".charAt(known);
    }

    private void symbol() {
        for (String symbol : SYMBOLS) {
            if (text.startsWith(symbol, at)) {
                tokens.add(new Token(Token.Kind.SYMBOL, symbol, line));
                at += symbol.length();
                return;
            }
        }
        char stray = peek(0);
        String shown = stray > ' ' && stray < 127 ? "'" + stray + "'" : "U+%04X".formatted((int) stray);
        throw error("the character " + shown + " has no meaning here", "Remove it, or put it in a string.");
    }

    private void skipTo(int end) {
        while (at < end) {
            line += text.charAt(at++) == '\n' ? 1 : 0;
        }
    }

    private char peek(int ahead) {
        return at + ahead < text.length() ? text.charAt(at + ahead) : '\0';
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isWordPart(char c) {
        return isDigit(c) || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c == '.';
    }

    private LarkspurException error(String message, String hint) {
        return new LarkspurException(ErrorCode.SCRIPT_ERROR, message, hint, line);
    }
}

package org.larkspur.algebra.library;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** Reads formulas, with DML's order of operators. */
final class FormulaParser {
    /** Of operators and parentheses in one formula, so that whatever walks it may recurse. */
    private static final int MOST_STEPS = 256;

    private static final Pattern TOKEN = Pattern.compile("\\G\\s*+(?:"
            + "(?<number>(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d+)?)"
            + "|(?<word>[\\p{L}_][\\p{L}\\p{N}_.]*)"
            + "|\"(?<quoted>(?:[^\"\\\\]++|\\\\[\\\\\"`nrt])*+)\""
            + "|`(?<name>(?:[^`\\\\]++|\\\\[\\\\\"`nrt])*+)`"
            + "|(?<sign>%%|%/%|[<>=!]=|[-+*/^<>!&|(),:]|\\z))");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    /** From the loosest to the tightest. */
    private static final List<Set<String>> INFIXES = List.of(
            Set.of("|"),
            Set.of("&"),
            Set.of("<", "<=", ">", ">=", "==", "!="),
            Set.of("+", "-"),
            Set.of("*", "/"),
            Set.of("%%", "%/%"),
            Set.of("^", ":"));

    private static final int COMPARISON = 2;
    private static final int POWER = 6;

    private final Matcher token;
    private int steps;

    FormulaParser(String text) {
        token = TOKEN.matcher(text);
        advance(0);
    }

    static LarkspurException mistake(String message) {
        return new LarkspurException(ErrorCode.SCRIPT_ERROR, message, "docs/library.md says how to write an argument.");
    }

    List<Formula> all() {
        List<Formula> all = new ArrayList<>();
        do {
            steps = 0;
            all.add(from(0));
        } while (takes(","));
        if (!sign().isEmpty()) {
            throw unreadable(token.start());
        }
        return all;
    }

    /** As far as its operators are at least so tight. */
    private Formula from(int level) {
        Formula left = operand();
        for (int tight = POWER; tight >= level; tight--) {
            while (INFIXES.get(tight).contains(sign())) {
                String operator = sign();
                step(operator);
                left = new Formula.Call(operator, List.of(left, from(tight == POWER ? POWER : tight + 1)));
            }
        }
        return left;
    }

    private Formula operand() {
        if (step("!")) {
            return new Formula.Call("!", List.of(from(COMPARISON)));
        } else if (step("-")) {
            Formula inner = from(POWER);
            return inner instanceof Formula.Literal(double value)
                    ? new Formula.Literal(-value)
                    : new Formula.Call("-", List.of(inner));
        } else if (step("(")) {
            return closed(from(0));
        }
        String word = token.group("word");
        Formula leaf = leaf(word);
        advance(token.end());
        if (word == null || !step("(")) {
            return leaf;
        }
        List<Formula> operands = new ArrayList<>();
        do {
            operands.add(from(0));
        } while (takes(","));
        return closed(new Formula.Call(word, List.copyOf(operands)));
    }

    private Formula leaf(String word) {
        if (word != null) {
            return switch (word) {
                case "Inf" -> new Formula.Literal(Double.POSITIVE_INFINITY);
                case "NaN" -> new Formula.Literal(Double.NaN);
                default -> new Formula.Name(word);
            };
        } else if (token.group("number") != null) {
            return new Formula.Literal(Double.parseDouble(token.group("number")));
        } else if (token.group("quoted") != null) {
            return new Formula.Quoted(unescaped(token.group("quoted")));
        } else if (token.group("name") != null) {
            return new Formula.Name(unescaped(token.group("name")));
        }
        throw unreadable(token.start());
    }

    private static String unescaped(String text) {
        return ESCAPE.matcher(text)
                .replaceAll(escape -> escape.group(1).equals("`")
                        ? "`"
                        : Matcher.quoteReplacement(escape.group().translateEscapes()));
    }

    private Formula closed(Formula inner) {
        if (!takes(")")) {
            throw unreadable(token.start());
        }
        return inner;
    }

    /** Empty at the end, and a blank at anything that is no sign. */
    private String sign() {
        return token.group("sign") == null ? " " : token.group("sign");
    }

    private boolean step(String wanted) {
        boolean taken = takes(wanted);
        if (taken && ++steps > MOST_STEPS) {
            throw mistake("a formula has more than " + MOST_STEPS + " operators and parentheses");
        }
        return taken;
    }

    private boolean takes(String wanted) {
        boolean found = sign().equals(wanted);
        if (found) {
            advance(token.end());
        }
        return found;
    }

    private void advance(int position) {
        if (!token.find()) {
            throw unreadable(position);
        }
    }

    private static LarkspurException unreadable(int position) {
        return mistake("a formula cannot be read beyond its first " + position + " characters");
    }
}

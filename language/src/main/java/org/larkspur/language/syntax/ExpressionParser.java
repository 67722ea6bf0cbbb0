package org.larkspur.language.syntax;

import java.util.ArrayList;
import java.util.List;

/** Parses expressions by precedence climbing, with the precedences of SystemDS. */
final class ExpressionParser {
    private static final int MAX_HEIGHT = 600;
    private static final int NOT = 3;
    private static final int SIGN = 9;
    private static final int POWER = 10;

    private final Tokens tokens;

    ExpressionParser(Tokens tokens) {
        this.tokens = tokens;
    }

    Expr expression() {
        return tighterThan(0);
    }

    private static int precedence(Token token) {
        return switch (token.kind() == Token.Kind.SYMBOL ? token.text() : "") {
            case "|", "||" -> 1;
            case "&", "&&" -> 2;
            case "<", "<=", ">", ">=", "==", "!=" -> 4;
            case "+", "-" -> 5;
            case "*", "/" -> 6;
            case "%%", "%/%" -> 7;
            case "%*%" -> 8;
            case "^" -> POWER;
            default -> 0;
        };
    }

    private Expr tighterThan(int floor) {
        Expr left = tokens.nested(this::prefixed);
        while (precedence(tokens.peek()) > floor) {
            Token operator = tokens.take();
            int level = precedence(operator);
            Expr right = level == POWER ? tokens.nested(() -> tighterThan(SIGN)) : tighterThan(level);
            String function = level < NOT ? operator.text().substring(0, 1) : operator.text();
            left = bounded(Expr.Application.of(function, operator.line(), left, right));
        }
        return left;
    }

    private Expr prefixed() {
        int line = tokens.peek().line();
        if (tokens.skip("!")) {
            return Expr.Application.of("!", line, tighterThan(NOT));
        }
        if (tokens.skip("-")) {
            return Expr.Application.of("unary -", line, tighterThan(SIGN));
        }
        if (tokens.skip("+")) {
            return tighterThan(SIGN);
        }
        Expr value = primary();
        while (tokens.peek().is("[") && !startsAssignment()) {
            value = bounded(Expr.Application.of("[", indexed(value), line));
        }
        return value;
    }

    /** Whether {@code [a, b] =} comes next, which begins a new statement instead of indexing the last. */
    private boolean startsAssignment() {
        int ahead = 1;
        while (tokens.peek(ahead).kind() == Token.Kind.NAME
                || tokens.peek(ahead).is(",")) {
            ahead++;
        }
        Token after = tokens.peek(ahead + 1);
        return tokens.peek(ahead).is("]") && (after.is("=") || after.is("<-"));
    }

    private Expr primary() {
        Token token = tokens.peek();
        int line = token.line();
        if (tokens.skip("(")) {
            Expr inner = expression();
            tokens.expect(")");
            return inner;
        }
        if (tokens.skip("[")) {
            return Expr.Application.of("list", tokens.listUntil("]", this::operand), line);
        }
        if (tokens.skip("TRUE") || tokens.skip("FALSE")) {
            return new Expr.Literal(token.is("TRUE"), line);
        }
        return switch (token.kind()) {
            case NUMBER -> new Expr.Literal(number(tokens.take().text()), line);
            case STRING -> new Expr.Literal(tokens.take().text(), line);
            case ARGUMENT -> new Expr.Argument(tokens.take().text(), line);
            case NAME, SYMBOL, END ->
                tokens.peek(1).is("(") && token.kind() == Token.Kind.NAME
                        ? call()
                        : new Expr.Variable(tokens.name("a value"), line);
        };
    }

    private static Object number(String text) {
        if (text.length() <= 18 && text.chars().allMatch(Character::isDigit)) {
            return Long.valueOf(text);
        }
        return Double.valueOf(text);
    }

    Expr.Application call() {
        int line = tokens.peek().line();
        String function = tokens.name("a function");
        tokens.expect("(");
        return bounded(Expr.Application.of(function, tokens.listUntil(")", this::operand), line));
    }

    Expr.Operand operand() {
        if (tokens.peek().kind() == Token.Kind.NAME && tokens.peek(1).is("=")) {
            String name = tokens.take().text();
            tokens.take();
            return new Expr.Operand(name, expression());
        }
        return Expr.Operand.unnamed(expression());
    }

    /** The target, followed by those bounds in the brackets that are given. */
    List<Expr.Operand> indexed(Expr target) {
        List<Expr.Operand> operands = new ArrayList<>(List.of(Expr.Operand.unnamed(target)));
        tokens.expect("[");
        bounds("row", "lastRow", operands);
        if (tokens.skip(",")) {
            bounds("col", "lastCol", operands);
        }
        tokens.expect("]");
        return operands;
    }

    private void bounds(String first, String last, List<Expr.Operand> operands) {
        if (!tokens.peek().is(",") && !tokens.peek().is("]")) {
            operands.add(new Expr.Operand(first, expression()));
            if (tokens.skip(":")) {
                operands.add(new Expr.Operand(last, expression()));
            }
        }
    }

    private Expr.Application bounded(Expr.Application application) {
        if (application.height() > MAX_HEIGHT) {
            throw tokens.tooLarge("an expression chains more than " + MAX_HEIGHT + " operators");
        }
        return application;
    }
}

package org.larkspur.language.syntax;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** Parses statements and function definitions by recursive descent. */
final class StatementParser {
    private final Tokens tokens;
    private final ExpressionParser expressions;

    StatementParser(Tokens tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens);
    }

    ParsedScript script() {
        List<Definition> definitions = new ArrayList<>();
        List<Statement> statements = new ArrayList<>();
        skipSemicolons();
        while (tokens.peek().kind() != Token.Kind.END) {
            if (tokens.peek(2).is("function")) {
                definitions.add(definition());
            } else {
                statements.add(statement());
            }
            skipSemicolons();
        }
        return new ParsedScript(List.copyOf(definitions), List.copyOf(statements));
    }

    private Definition definition() {
        int line = tokens.peek().line();
        String name = tokens.name("the function's name");
        assignmentSign();
        tokens.expect("function");
        List<Definition.Parameter> parameters = parameters();
        List<Definition.Parameter> results = tokens.skip("return") ? parameters() : List.of();
        return new Definition(name, parameters, results, block(), line);
    }

    private List<Definition.Parameter> parameters() {
        tokens.expect("(");
        return tokens.listUntil(")", () -> {
            Definition.Declared type = type();
            String name = tokens.name("a name after the type");
            return new Definition.Parameter(
                    type, name, tokens.skip("=") ? Optional.of(expressions.expression()) : Optional.empty());
        });
    }

    private Definition.Declared type() {
        int line = tokens.peek().line();
        String type = tokens.name("a type");
        if (tokens.skip("[")) {
            String element = tokens.name("a type");
            tokens.expect("]");
            type = type.equalsIgnoreCase("scalar") ? element : type;
        }
        return switch (type.toLowerCase(Locale.ROOT)) {
            case "matrix" -> Definition.Declared.MATRIX;
            case "int", "integer" -> Definition.Declared.INTEGER;
            case "double" -> Definition.Declared.DOUBLE;
            case "boolean" -> Definition.Declared.BOOLEAN;
            case "string" -> Definition.Declared.STRING;
            case "list", "frame", "tensor", "unknown" -> Definition.Declared.ANY;
            default ->
                throw new LarkspurException(
                        ErrorCode.SCRIPT_ERROR,
                        "'" + type + "' is not a type",
                        "Write Matrix[Double], Double, Integer, Boolean or String before each parameter.",
                        line);
        };
    }

    private List<Statement> block() {
        List<Statement> statements = new ArrayList<>();
        if (tokens.skip("{")) {
            skipSemicolons();
            while (!tokens.skip("}")) {
                if (tokens.peek().kind() == Token.Kind.END) {
                    throw tokens.expected("'}'");
                }
                statements.add(tokens.nested(this::statement));
                skipSemicolons();
            }
        } else {
            statements.add(tokens.nested(this::statement));
        }
        skipSemicolons();
        return List.copyOf(statements);
    }

    private Statement statement() {
        Token first = tokens.peek();
        if (tokens.skip("if")) {
            return new Statement.If(condition(), block(), tokens.skip("else") ? block() : List.of());
        }
        if (tokens.skip("while")) {
            return new Statement.While(condition(), block());
        }
        if (tokens.skip("for") || tokens.skip("parfor")) {
            return forLoop(first.is("parfor"));
        }
        if (tokens.skip("[")) {
            List<String> targets = tokens.listUntil("]", () -> tokens.name("a variable"));
            assignmentSign();
            return new Statement.Assignment(targets, expressions.call());
        }
        if ((first.is("break") || first.is("continue") || first.is("next"))
                && (tokens.peek(1).is(";") || tokens.peek(1).is("}"))) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    "DML has no '" + first.text() + "'",
                    "Set a flag, and test it in the loop's condition.",
                    first.line());
        }
        if (first.kind() != Token.Kind.NAME || first.is("else")) {
            throw tokens.unexpected("a statement");
        }
        refuseOtherFiles(first);
        return tokens.peek(1).is("(") ? new Statement.Assignment(List.of(), expressions.call()) : assignment();
    }

    private void refuseOtherFiles(Token first) {
        boolean imports = (first.is("source") || first.is("import") || first.is("setwd"))
                && tokens.peek(1).is("(");
        if (imports || tokens.peek(2).is("externalFunction")) {
            throw new LarkspurException(
                    ErrorCode.UNSUPPORTED,
                    "a script cannot load other files",
                    "Copy the functions that it needs into the script.",
                    first.line());
        }
    }

    private Expr condition() {
        tokens.expect("(");
        Expr condition = expressions.expression();
        tokens.expect(")");
        return condition;
    }

    private Statement forLoop(boolean parallel) {
        tokens.expect("(");
        String variable = tokens.name("the loop's variable");
        tokens.expect("in");
        List<Expr> range = range();
        // The options of parfor tune a parallelism that does not change the result.
        while (tokens.skip(",")) {
            expressions.operand();
        }
        tokens.expect(")");
        return new Statement.For(
                variable, range.get(0), range.get(1), range.stream().skip(2).findAny(), parallel, block());
    }

    private List<Expr> range() {
        Expr first = expressions.expression();
        if (tokens.skip(":")) {
            return List.of(first, expressions.expression());
        }
        if (first instanceof Expr.Application call
                && call.function().equals("seq")
                && (call.operands().size() == 2 || call.operands().size() == 3)) {
            return inOrder(call.operands());
        }
        throw tokens.expected("a range such as 1:n or seq(1, n, 2)");
    }

    /** Named operands take their own places, and the others fill the rest. */
    private List<Expr> inOrder(List<Expr.Operand> operands) {
        Iterator<Expr.Operand> unnamed =
                operands.stream().filter(operand -> operand.name().isEmpty()).iterator();
        List<Expr> ordered = new ArrayList<>();
        for (String name : List.of("from", "to", "incr").subList(0, operands.size())) {
            ordered.add(operands.stream()
                    .filter(operand -> operand.name().equals(name))
                    .findFirst()
                    .or(() -> unnamed.hasNext() ? Optional.of(unnamed.next()) : Optional.empty())
                    .orElseThrow(() -> tokens.expected("a seq whose operands are from, to and incr"))
                    .value());
        }
        return ordered;
    }

    private Statement assignment() {
        int line = tokens.peek().line();
        Expr.Variable target = new Expr.Variable(tokens.name("a variable"), line);
        List<Expr.Operand> cells = tokens.peek().is("[") ? expressions.indexed(target) : List.of();
        Expr value;
        if (tokens.skip("+=")) {
            Expr old = cells.isEmpty() ? target : Expr.Application.of("[", cells, line);
            value = Expr.Application.of("+", line, old, expressions.expression());
        } else {
            assignmentSign();
            value = expressions.expression();
        }
        if (!cells.isEmpty()) {
            cells.add(new Expr.Operand("value", value));
            value = Expr.Application.of("[<-", cells, line);
        }
        return new Statement.Assignment(List.of(target.name()), value);
    }

    private void assignmentSign() {
        if (!tokens.skip("<-")) {
            tokens.expect("=");
        }
    }

    private void skipSemicolons() {
        while (tokens.peek().is(";")) {
            tokens.take();
        }
    }
}

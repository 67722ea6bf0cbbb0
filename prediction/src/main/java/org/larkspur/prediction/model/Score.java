package org.larkspur.prediction.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * A row's linear score, as in {@code X %*% w + b + offset}: a sum of fixed columns times coefficients that change from
 * one iteration to the next, plus terms that do not change.
 *
 * @param node the step of the recipe whose value is the score
 * @param parts in an order that depends only on their columns
 * @param offsets the terms that do not change
 */
record Score(RowExpr node, List<Part> parts, List<Scaled> offsets) {
    /** {@code factor * columns}. */
    record Scaled(RowExpr columns, double factor) {
        /** With signs and scalar factors taken off the columns, so that {@code -X} and {@code X / n} are seen to be X. */
        static Scaled of(RowExpr value, double factor) {
            return switch (value.op()) {
                case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> of(value.input(0), -factor);
                case RowOp.Binary(BinaryOp function)
                when function == BinaryOp.DIVIDE && scalarOf(value.input(1)).isPresent() ->
                    of(value.input(0), factor / scalarOf(value.input(1)).getAsDouble());
                case RowOp.Binary(BinaryOp function)
                when function == BinaryOp.MULTIPLY
                        && value.inputs().stream().anyMatch(in -> scalarOf(in).isPresent()) -> {
                    int scalar = scalarOf(value.input(1)).isPresent() ? 1 : 0;
                    yield of(
                            value.input(1 - scalar),
                            factor * scalarOf(value.input(scalar)).getAsDouble());
                }
                default -> new Scaled(value, factor);
            };
        }
    }

    /** @param carrier the product or the constant whose broadcast value holds the coefficients */
    record Part(RowExpr carrier, Scaled design) {}

    /** The largest score through which the term depends on all the changing values, if there is one. */
    static Optional<Score> in(RowExpr term, RecipeMatch match) {
        Set<RowExpr> carriers = Set.copyOf(match.changedBroadcasts());
        return List.copyOf(match.differing()).reversed().stream()
                .filter(node -> node.cols() == 1)
                .filter(node -> Collections.disjoint(carriers, RowExpr.inputsFirst(List.of(term), node::equals)))
                .flatMap(node -> parse(node, carriers, match.differing()).stream())
                .findFirst();
    }

    static OptionalDouble scalarOf(RowExpr node) {
        return node.op() instanceof RowOp.Constant(Matrix row) && row.cols() == 1
                ? OptionalDouble.of(row.get(0, 0))
                : OptionalDouble.empty();
    }

    /** The columns of each part. */
    List<RowExpr> design() {
        return parts.stream().map(part -> part.design.columns).toList();
    }

    /** The sign with which the coefficients enter, so that {@code z} and {@code -z} have the same ones. */
    double orientation() {
        return Math.signum(parts.getFirst().design.factor);
    }

    /** The coefficients of the design's columns in the fragment that the template was matched with. */
    double[] coefficients(RecipeMatch match) {
        double[] all = new double[design().stream().mapToInt(RowExpr::cols).sum()];
        int next = 0;
        for (Part part : parts) {
            double factor = part.design.factor * orientation();
            for (double value : RecipeMatch.broadcastOf(match.counterpart(part.carrier))
                    .orElseThrow()
                    .values()) {
                all[next++] = value * factor;
            }
        }
        return all;
    }

    private static Optional<Score> parse(RowExpr node, Set<RowExpr> carriers, Set<RowExpr> changing) {
        List<Part> parts = new ArrayList<>();
        List<Scaled> offsets = new ArrayList<>();
        List<Scaled> open = new ArrayList<>(List.of(new Scaled(node, 1)));
        while (!open.isEmpty()) {
            Scaled next = open.removeLast();
            RowExpr term = next.columns;
            if (!changing.contains(term)) {
                offsets.add(next);
            } else if (carriers.contains(term) && term.inputs().stream().noneMatch(changing::contains)) {
                RowExpr columns = term.inputs().isEmpty() ? RowExpr.ONE : term.input(0);
                Scaled design =
                        term.inputs().isEmpty() ? new Scaled(columns, next.factor) : Scaled.of(columns, next.factor);
                if (parts.stream().anyMatch(part -> part.design.columns.equals(design.columns))) {
                    return Optional.empty();
                }
                parts.add(new Part(term, design));
            } else if (term.op().equals(new RowOp.Unary(UnaryOp.NEGATE))) {
                open.add(new Scaled(term.input(0), -next.factor));
            } else if (term.op() instanceof RowOp.Binary(BinaryOp function)
                    && (function == BinaryOp.ADD || function == BinaryOp.SUBTRACT)) {
                open.add(new Scaled(term.input(0), next.factor));
                open.add(new Scaled(term.input(1), function == BinaryOp.ADD ? next.factor : -next.factor));
            } else {
                return Optional.empty();
            }
        }
        parts.sort(Comparator.comparing(part -> part.design.columns.lineage()));
        return Optional.of(new Score(node, parts, offsets));
    }
}

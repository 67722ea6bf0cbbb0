package org.larkspur.language.builtin;

import java.util.List;
import java.util.function.Function;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Value;

/** Whether the text columns that meet in one operation list their levels alike. */
final class MatchingLevels {
    private MatchingLevels() {}

    /**
     * Codes of text columns stand for the same text only if the columns list their levels alike. So no others may meet, cell
     * by cell, in a comparison or a choice.
     */
    static void requireSameLevels(List<Value> operands) {
        List<List<String>> levels = unlikeLevels(operands);
        if (!levels.isEmpty()) {
            throw Errors.script(
                    "two text columns with different levels are compared or mixed: %s and %s"
                            .formatted(Naming.some(levels.get(0)), Naming.some(levels.get(1))),
                    "Compare each with a level, or give both the same levels in the schema.");
        }
    }

    static boolean haveSameLevels(List<Value> operands) {
        return unlikeLevels(operands).isEmpty();
    }

    /** A text column that has been transposed is a row, and has its levels there. */
    private static List<List<String>> unlikeLevels(List<Value> operands) {
        if (!TextColumns.isInAny(operands)) {
            return List.of();
        }
        List<List<String>> ofColumns = unlikeLevels(operands, Labels::cols);
        return ofColumns.isEmpty() ? unlikeLevels(operands, Labels::rows) : ofColumns;
    }

    private static List<List<String>> unlikeLevels(List<Value> operands, Function<Labels, List<Column>> side) {
        List<List<Column>> axes = operands.stream()
                .map(Labels::of)
                .map(side)
                .filter(axis -> axis.stream().anyMatch(column -> column.kind() == Column.Kind.TEXT))
                .toList();
        int width = axes.stream().mapToInt(List::size).max().orElse(0);
        for (int col = 0; col < width; col++) {
            int at = col;
            // A single column is repeated across. Other widths that do not fit are the operator's to refuse.
            List<List<String>> levels = axes.stream()
                    .filter(axis -> axis.size() == 1 || axis.size() == width)
                    .map(axis -> TextColumns.levelsOf(axis.get(at % axis.size())))
                    .filter(own -> !own.isEmpty())
                    .distinct()
                    .toList();
            if (levels.size() > 1) {
                return levels;
            }
        }
        return List.of();
    }
}

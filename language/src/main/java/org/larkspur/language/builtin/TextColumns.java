package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.language.operator.Span;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.FilledText;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/**
 * Follows the codes of text columns through the built-ins that copy cells. After {@code ifelse(is.na(home), 0, home)} the
 * levels no longer describe the column, but it still holds codes, and {@link LevelCodes} must know.
 */
final class TextColumns {
    /** A column that has lost its levels has one in their place: this mark, and the name of the column whose codes it holds. */
    private static final String LOST = "\0";

    private static final Column UNNAMED = Column.number("");

    private static final Set<String> MIXING = Set.of("ifelse", "min", "max", "pmin", "pmax", "rbind", "[<-");

    private TextColumns() {}

    static boolean holdsCodes(Column column) {
        return column.kind() == Column.Kind.TEXT;
    }

    static boolean hasLostLevels(Column column) {
        return column.levels().size() == 1 && column.levels().getFirst().startsWith(LOST);
    }

    /** The name of the text column that its codes came from. */
    static String originOf(Column column) {
        return hasLostLevels(column) ? column.levels().getFirst().substring(LOST.length()) : column.name();
    }

    static List<String> levelsOf(Column column) {
        return hasLostLevels(column) ? List.of() : column.levels();
    }

    /** A text column that has been transposed is a row. */
    static Stream<Column> in(Value value) {
        if (value instanceof Items items) {
            return items.values().stream().flatMap(TextColumns::in);
        }
        Labels labels = Labels.of(value);
        return Stream.concat(labels.cols().stream(), labels.rows().stream()).filter(TextColumns::holdsCodes);
    }

    static boolean isIn(Value value) {
        return (value instanceof Items || !Labels.of(value).areAllNumbers())
                && in(value).findAny().isPresent();
    }

    /** It is asked before and after every operation, so it takes no stream. */
    static boolean isInAny(List<Value> values) {
        for (Value value : values) {
            if (isIn(value)) {
                return true;
            }
        }
        return false;
    }

    /** Whether, cell by cell, codes meet only codes. */
    static boolean faceEachOther(Value one, Value other) {
        return faceEachOther(Labels.of(one).cols(), Labels.of(other).cols())
                && faceEachOther(Labels.of(one).rows(), Labels.of(other).rows());
    }

    private static boolean faceEachOther(List<Column> one, List<Column> other) {
        return IntStream.range(0, Math.max(one.size(), other.size()))
                .allMatch(i -> holdsCodes(at(one, i)) == holdsCodes(at(other, i)));
    }

    /** The result of a built-in, with the columns marked that have got an operand's codes. */
    static Value after(Call call, List<Value> operands, Value result, Value named) {
        if (!isInAny(operands)) {
            return named;
        }
        Stream<Labels> all = operands.stream().map(Conversions::unwrapped).map(Labels::of);
        Stream<Labels> sources = switch (call.name()) {
            case "replace", "min", "max", "pmin", "pmax" -> all;
            case "outer", "ppred" -> call.text("op").matches("min|max") ? all : Stream.empty();
            case "ifelse" -> isOneOf(result, operands) ? Stream.of(Labels.of(result)) : all;
            case "%*%", "rbind" -> all.map(labels -> new Labels(List.of(), labels.cols()));
            case "cbind", "append" -> all.map(labels -> new Labels(labels.rows(), List.of()));
            default -> Stream.empty();
        };
        Value marked = named;
        for (Labels source : sources.toList()) {
            marked = marked(marked, source);
        }
        noteFilled(call, operands, marked);
        return marked;
    }

    private static void noteFilled(Call call, List<Value> operands, Value result) {
        FilledText filled = call.graph().filledText();
        if (MIXING.contains(call.name())
                && operands.stream().flatMap(TextColumns::in).anyMatch(filled::isFilled)) {
            in(result).forEach(filled::mix);
        }
        Set<String> lost = in(result)
                .filter(TextColumns::hasLostLevels)
                .map(TextColumns::originOf)
                .collect(Collectors.toSet());
        operands.stream()
                .flatMap(TextColumns::in)
                .filter(column -> !hasLostLevels(column) && lost.contains(column.name()))
                .forEach(filled::lose);
    }

    @SuppressWarnings("ReferenceEquality") // A plain truth value picks the operand itself.
    private static boolean isOneOf(Value result, List<Value> operands) {
        return operands.stream().anyMatch(operand -> operand == result);
    }

    /** The result of {@code target[rows, cols] = value}, marked likewise. */
    static Value afterAssigning(Call call, Span rows, Span cols, Value result) {
        Labels target = Labels.of(call.value("target"));
        Labels value = Labels.of(call.value("value"));
        if (!isIn(call.value("target")) && !isIn(call.value("value"))) {
            return result;
        }
        Span.Range down = rangeOf(call, rows, height(result));
        Span.Range across = rangeOf(call, cols, width(result));
        Value marked = marked(
                result,
                new Labels(
                        assigned(target.rows(), height(result), down, value.rows(), across.length() == width(result)),
                        assigned(target.cols(), width(result), across, value.cols(), down.length() == height(result))));
        noteFilled(call, List.of(call.value("target"), call.value("value")), marked);
        return marked;
    }

    private static Span.Range rangeOf(Call call, Span span, int extent) {
        return extent == 0 ? new Span.Range(0, 0) : span.within(call.graph(), extent, "names");
    }

    /** @param whole whether the positions in the range keep none of their own cells */
    private static List<Column> assigned(
            List<Column> own, int extent, Span.Range range, List<Column> value, boolean whole) {
        if (own.isEmpty() && value.isEmpty()) {
            return own;
        }
        List<Column> sources = new ArrayList<>(own.isEmpty() ? Collections.nCopies(extent, UNNAMED) : own);
        for (int i = 0; i < range.length(); i++) {
            if (whole || holdsCodes(at(value, i))) {
                sources.set(range.from() + i, at(value, i));
            }
        }
        return sources;
    }

    private static Value marked(Value result, Labels source) {
        Labels own = Labels.of(result);
        Labels labels = new Labels(
                marked(own.rows(), height(result), source.rows()), marked(own.cols(), width(result), source.cols()));
        return labels.equals(own) ? result : labels.on(result);
    }

    private static List<Column> marked(List<Column> own, int extent, List<Column> source) {
        if (source.stream().noneMatch(TextColumns::holdsCodes)) {
            return own;
        }
        return IntStream.range(0, extent)
                .mapToObj(i -> marked(at(own, i), at(source, i)))
                .toList();
    }

    private static Column marked(Column own, Column source) {
        if (!holdsCodes(source)) {
            return own;
        }
        String name = own.name().isEmpty() ? source.name() : own.name();
        return new Column(name, Column.Kind.TEXT, holdsCodes(own) ? own.levels() : List.of(LOST + originOf(source)));
    }

    /** A single column is repeated across. */
    static Column at(List<Column> axis, int position) {
        return axis.size() == 1 ? axis.getFirst() : position < axis.size() ? axis.get(position) : UNNAMED;
    }

    /** The borrowers have no names, and count for none. */
    private static int height(Value value) {
        return switch (value) {
            case Central central -> central.rows();
            case Rows rows when rows.transposed() -> rows.width();
            default -> 0;
        };
    }

    static int width(Value value) {
        return switch (value) {
            case Central central -> central.cols();
            case Rows rows when !rows.transposed() -> rows.width();
            case null, default -> 0;
        };
    }
}

package org.larkspur.language.builtin;

import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Value;

/** A date is still a date once it is filled, clipped or moved by some days. The difference of two is a number. */
final class DateColumns {
    private DateColumns() {}

    /** The result of a built-in, with the columns marked that hold dates. */
    static Value after(Call call, Value result) {
        int width = TextColumns.width(result);
        if (IntStream.range(0, width).noneMatch(at -> givesDate(call, at))) {
            return result;
        }
        Labels own = Labels.of(result);
        List<Column> columns = IntStream.range(0, width)
                .mapToObj(at -> givesDate(call, at)
                        ? new Column(TextColumns.at(own.cols(), at).name(), Column.Kind.DATE, List.of())
                        : TextColumns.at(own.cols(), at))
                .toList();
        return new Labels(own.rows(), columns).on(result);
    }

    private static boolean givesDate(Call call, int at) {
        return switch (call.name()) {
            case "+" -> isDate(call.value("x"), at) != isDate(call.value("y"), at);
            case "-" -> isDate(call.value("x"), at) && !isDate(call.value("y"), at);
            case "ifelse" -> isChoiceOfDates(List.of(call.value("yes"), call.value("no")), at);
            case "min", "max", "pmin", "pmax" -> isChoiceOfDates(call.all(), at);
            default -> false;
        };
    }

    /** A number without a name stands for days. A column of other numbers does not. */
    private static boolean isChoiceOfDates(List<Value> choices, int at) {
        return choices.stream().anyMatch(choice -> isDate(choice, at))
                && choices.stream()
                        .allMatch(choice ->
                                isDate(choice, at) || Labels.of(choice).isEmpty());
    }

    private static boolean isDate(Value value, int at) {
        return TextColumns.at(Labels.of(value).cols(), at).kind() == Column.Kind.DATE;
    }
}

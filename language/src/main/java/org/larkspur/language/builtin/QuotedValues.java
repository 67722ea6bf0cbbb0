package org.larkspur.language.builtin;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Dates;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.PooledRows;
import org.larkspur.language.value.Value;

/** A level or a date that a script writes in quotes, as the number that stands for it in a column. */
final class QuotedValues {
    private QuotedValues() {}

    /** {@code column == "rent"}, or a comparison with a date. */
    static Value compare(Call call, Value column, String text, Function<Central, Value> comparison) {
        String name = Labels.of(column).only().map(Column::name).orElse("");
        List<String> levels = Naming.levelsOf(column);
        double code = levels.isEmpty() ? Dates.parse(text) : codeOf(column, text);
        if (levels.isEmpty() && Double.isNaN(code)) {
            throw Errors.script(
                    "a matrix is compared with '" + text + "', which is not a date such as 2024-01-31",
                    "Only a single text column has levels: write X[, \"name\"] == \"level\".");
        } else if (levels.isEmpty() && !holdsDates(column)) {
            throw Errors.script(
                    "'%s' is compared with numbers that are not a date column".formatted(text),
                    "Compare with a number in their own form. If they are days since 1970, as after arithmetic on a date, write %s."
                            .formatted(BigDecimal.valueOf(code)
                                    .stripTrailingZeros()
                                    .toPlainString()));
        }
        Value result = comparison.apply(Central.number(code));
        return new Labels(List.of(), List.of(Column.number(name + "=" + text))).on(result);
    }

    static int codeOf(Value column, String level) {
        Column own = Labels.of(column).only().orElseThrow();
        int code = own.levels().indexOf(level) + 1;
        if (code == 0) {
            throw Errors.script(
                    "column '%s' has no level '%s'".formatted(own.name(), level),
                    "Its levels are " + Naming.some(own.levels()) + ".");
        }
        return code;
    }

    /**
     * The result, but it fails if its operands have both dates and a number such as 20200101. That would be taken for days since
     * 1970, which lie beyond any date that a file can hold. Beside other columns, a number that spells no date is meant for those.
     */
    static Value ifInDays(Graph graph, Value result, List<Value> operands) {
        if (operands.stream().flatMap(operand -> columnsOf(operand).stream()).noneMatch(QuotedValues::isDate)) {
            return result;
        }
        boolean onlyDates = operands.stream().anyMatch(QuotedValues::holdsDates);
        Central[] numbers = operands.stream()
                .filter(operand -> operand instanceof Central central
                        && (onlyDates || (central.isScalar() && central.isKnown()))
                        && PooledRows.of(operand).isEmpty())
                .toArray(Central[]::new);
        Lazy<Boolean> verdict = graph.verdict(
                () -> Stream.of(numbers)
                        .flatMapToDouble(each -> DoubleStream.of(each.matrix().values()))
                        .noneMatch(number ->
                                onlyDates ? number >= 1000_01_01 && number <= 9999_12_31 : spellsADate(number)),
                () -> Errors.script(
                        "a date column meets a number such as 20200101, but it holds days since 1970",
                        "In a comparison, write the date in quotes, as in \"2020-01-01\". Elsewhere, give its days."),
                numbers);
        return verdict.isKnown() ? result : Shapes.provided(graph, result, verdict);
    }

    private static boolean spellsADate(double number) {
        double month = Math.floor(number / 100) % 100;
        return number >= 1900_01_01
                && number <= 2099_12_31
                && number == Math.rint(number)
                && month >= 1
                && month <= 12
                && number % 100 <= 31;
    }

    private static boolean holdsDates(Value value) {
        List<Column> columns = columnsOf(value);
        return !columns.isEmpty() && columns.stream().allMatch(QuotedValues::isDate);
    }

    private static List<Column> columnsOf(Value value) {
        Labels labels = Labels.of(value);
        return labels.cols().isEmpty() ? labels.rows() : labels.cols();
    }

    private static boolean isDate(Column column) {
        return column.kind() == Column.Kind.DATE;
    }
}

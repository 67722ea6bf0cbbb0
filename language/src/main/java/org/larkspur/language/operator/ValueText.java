package org.larkspur.language.operator;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.IllegalFormatException;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** Values as text, spelt as SystemDS spells them. */
public final class ValueText {
    private static final int MAX_CHARACTERS = 1 << 20;
    private static final int WORK_OF_A_NUMBER = 300;
    private static final Pattern HUGE_FIELD = Pattern.compile("%[-#+ 0,(<$.\\d]{0,32}\\d{4}");

    /** How much of a matrix is shown, and how. */
    public record Layout(int rows, int cols, int decimals, String separator, String lineSeparator) {
        public static final Layout USUAL = new Layout(100, 100, 3, " ", "\n");
    }

    private ValueText() {}

    public static Text of(Graph graph, Value value, Layout layout, String operation) {
        if (value instanceof Text text) {
            return text;
        }
        if (value instanceof Items items) {
            Text all = Text.of("");
            for (Value item : items.values()) {
                all = join(graph, join(graph, all, of(graph, item, layout, operation)), Text.of("\n"));
            }
            return all;
        }
        Central central = Shapes.central(graph, value, operation);
        Supplier<String> recipe = () -> central.isScalar() ? scalar(central) : matrix(graph, central.matrix(), layout);
        return new Text(graph.derive(recipe, central.cells()));
    }

    public static Text join(Graph graph, Text left, Text right) {
        Lazy<String> first = left.characters();
        Lazy<String> second = right.characters();
        return new Text(graph.derive(() -> bounded(first.get() + second.get()), first, second));
    }

    /** Fills in a pattern such as {@code "%d of %.2f"}. */
    public static Text format(Graph graph, Text pattern, List<Value> values) {
        List<Value> fields = values.stream()
                .map(value -> value instanceof Text ? value : Shapes.scalar(graph, value, "print"))
                .toList();
        List<Lazy<?>> inputs = new ArrayList<>(List.of(pattern.characters()));
        fields.forEach(field -> field.visit(inputs::add));
        Supplier<String> recipe = () -> fill(
                pattern.characters().get(),
                fields.stream().map(ValueText::field).toArray());
        return new Text(graph.derive(recipe, inputs.toArray(Lazy<?>[]::new)));
    }

    private static String fill(String pattern, Object[] fields) {
        long longest = Stream.of(fields)
                .mapToLong(field -> field.toString().length())
                .max()
                .orElse(0);
        long count = pattern.chars().filter(c -> c == '%').count();
        if (HUGE_FIELD.matcher(pattern).find() || count * Math.max(longest, 1000) > MAX_CHARACTERS) {
            throw tooLong();
        }
        try {
            return bounded(String.format(Locale.ROOT, pattern, fields));
        } catch (IllegalFormatException _) {
            throw Errors.script("the format does not fit the values", "Use %d for integers, %f for doubles, or %s.");
        }
    }

    private static Object field(Value value) {
        if (value instanceof Text text) {
            return text.characters().get();
        }
        Central scalar = (Central) value;
        return switch (scalar.type()) {
            case BOOLEAN -> scalar.number() != 0;
            case INTEGER -> Double.isNaN(scalar.number()) ? (Object) scalar.number() : (Object) (long) scalar.number();
            case DOUBLE, MATRIX -> scalar.number();
        };
    }

    private static String scalar(Central scalar) {
        double number = scalar.number();
        if (scalar.type() == Central.Type.BOOLEAN) {
            return number != 0 ? "TRUE" : "FALSE";
        }
        boolean whole = scalar.type() == Central.Type.INTEGER && Math.abs(number) < 0x1p63;
        return whole ? Long.toString((long) number) : Double.toString(number);
    }

    private static String matrix(Graph graph, Matrix matrix, Layout layout) {
        StringBuilder text = new StringBuilder();
        for (int row = 0; row < Math.min(layout.rows(), matrix.rows()); row++) {
            for (int col = 0; col < Math.min(layout.cols(), matrix.cols()); col++) {
                graph.meter().work(WORK_OF_A_NUMBER);
                text.append(col == 0 ? "" : layout.separator()).append(cell(matrix.get(row, col), layout.decimals()));
                bounded(text);
            }
            bounded(text.append(layout.lineSeparator()));
        }
        return text.toString();
    }

    private static String cell(double number, int decimals) {
        return Double.isFinite(number)
                ? new BigDecimal(number)
                        .setScale(decimals, RoundingMode.HALF_EVEN)
                        .toPlainString()
                : Double.toString(number);
    }

    private static <T extends CharSequence> T bounded(T text) {
        if (text.length() > MAX_CHARACTERS) {
            throw tooLong();
        }
        return text;
    }

    private static LarkspurException tooLong() {
        return Errors.limit("a string is longer than " + MAX_CHARACTERS + " characters", "Write matrices instead.");
    }
}

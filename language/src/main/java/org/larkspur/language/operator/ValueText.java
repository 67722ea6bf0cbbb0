package org.larkspur.language.operator;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.IllegalFormatException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.PrintedLine.Piece;
import org.larkspur.language.PrintedLine.Words;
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

    private static final Pattern FIELD =
            Pattern.compile("%(?:(?<index>\\d+)\\$)?(?<form>[-#+ 0,(<.\\d]*[tT]?[a-zA-Z%])");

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
        return graph.text(
                () -> central.isScalar()
                        ? List.of(graph.figure(scalar(central), central, 0))
                        : matrix(graph, central, layout),
                central.cells());
    }

    public static Text join(Graph graph, Text left, Text right) {
        Lazy<String> first = left.characters();
        Lazy<String> second = right.characters();
        return graph.text(
                () -> {
                    requireRoomFor(first.get().length() + second.get().length());
                    List<Piece> pieces = new ArrayList<>(left.pieces());
                    right.pieces().forEach(piece -> append(pieces, piece));
                    return pieces;
                },
                first,
                second);
    }

    /** Words run together, so that the same text has the same pieces however it was joined. */
    private static void append(List<Piece> pieces, Piece next) {
        if (next instanceof Words && !pieces.isEmpty() && pieces.getLast() instanceof Words(String before)) {
            pieces.set(pieces.size() - 1, new Words(before + next.text()));
        } else {
            pieces.add(next);
        }
    }

    /** Fills in a pattern such as {@code "%d of %.2f"}. */
    public static Text format(Graph graph, Text pattern, List<Value> values) {
        List<Value> fields = values.stream()
                .map(value -> value instanceof Text ? value : Shapes.scalar(graph, value, "print"))
                .toList();
        List<Lazy<?>> inputs = new ArrayList<>(List.of(pattern.characters()));
        fields.forEach(field -> field.visit(inputs::add));
        return graph.text(() -> filled(graph, pattern, fields), inputs.toArray(Lazy<?>[]::new));
    }

    /** Field by field, once the whole pattern is known to fit. */
    private static List<Piece> filled(Graph graph, Text pattern, List<Value> fields) {
        String characters = pattern.characters().get();
        String _ = fill(characters, fields.stream().map(ValueText::field).toArray());
        List<Piece> pieces = new ArrayList<>();
        Matcher found = FIELD.matcher(characters);
        int end = 0;
        int next = 0;
        int index = 0;
        for (; found.find(); end = found.end()) {
            addLiteral(pieces, pattern, end, found.start());
            String form = "%" + found.group("form").replace("<", "");
            if (form.endsWith("%") || form.equals("%n")) {
                append(pieces, new Words(fill(form)));
                continue;
            }
            if (!found.group("form").contains("<")) {
                index = found.group("index") == null ? next++ : Integer.parseInt(found.group("index")) - 1;
            }
            String text = fill(form, field(fields.get(index)));
            if (fields.get(index) instanceof Text given) {
                addPadded(pieces, given, text);
            } else {
                pieces.add(graph.figure(text, (Central) fields.get(index), 0));
            }
        }
        addLiteral(pieces, pattern, end, characters.length());
        return pieces;
    }

    /** The pattern's own pieces between two of its fields. */
    private static void addLiteral(List<Piece> pieces, Text pattern, int from, int to) {
        int start = 0;
        for (Piece piece : pattern.pieces()) {
            int length = piece.text().length();
            String part =
                    piece.text().substring(Math.clamp(from - start, 0, length), Math.clamp(to - start, 0, length));
            append(pieces, part.length() == length ? piece : new Words(part));
            start += length;
        }
    }

    private static void addPadded(List<Piece> pieces, Text given, String padded) {
        String characters = given.characters().get();
        int start = padded.indexOf(characters);
        if (start < 0) {
            append(pieces, new Words(padded));
            return;
        }
        append(pieces, new Words(padded.substring(0, start)));
        given.pieces().forEach(piece -> append(pieces, piece));
        append(pieces, new Words(padded.substring(start + characters.length())));
    }

    private static String fill(String pattern, Object... fields) {
        long longest = Stream.of(fields)
                .mapToLong(field -> field.toString().length())
                .max()
                .orElse(0);
        long count = pattern.chars().filter(c -> c == '%').count();
        if (HUGE_FIELD.matcher(pattern).find() || count * Math.max(longest, 1000) > MAX_CHARACTERS) {
            throw tooLong();
        }
        try {
            String text = String.format(Locale.ROOT, pattern, fields);
            requireRoomFor(text.length());
            return text;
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

    private static List<Piece> matrix(Graph graph, Central value, Layout layout) {
        Matrix matrix = value.matrix();
        Words separator = new Words(layout.separator());
        Words lineSeparator = new Words(layout.lineSeparator());
        List<Piece> pieces = new ArrayList<>();
        long length = 0;
        for (int row = 0; row < Math.min(layout.rows(), matrix.rows()); row++) {
            for (int col = 0; col < Math.min(layout.cols(), matrix.cols()); col++) {
                graph.meter().work(WORK_OF_A_NUMBER);
                if (col > 0) {
                    pieces.add(separator);
                    length += separator.text().length();
                }
                String text = cell(matrix.get(row, col), layout.decimals());
                pieces.add(graph.figure(text, value, row * matrix.cols() + col));
                length += text.length();
                requireRoomFor(length);
            }
            pieces.add(lineSeparator);
            length += lineSeparator.text().length();
            requireRoomFor(length);
        }
        return pieces;
    }

    private static String cell(double number, int decimals) {
        return Double.isFinite(number)
                ? new BigDecimal(number)
                        .setScale(decimals, RoundingMode.HALF_EVEN)
                        .toPlainString()
                : Double.toString(number);
    }

    private static void requireRoomFor(long characters) {
        if (characters > MAX_CHARACTERS) {
            throw tooLong();
        }
    }

    private static LarkspurException tooLong() {
        return Errors.limit("a string is longer than " + MAX_CHARACTERS + " characters", "Write matrices instead.");
    }
}

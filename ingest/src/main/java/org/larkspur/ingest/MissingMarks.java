package org.larkspur.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.ingest.Format.DateOrder;

/** An owner's marks for a missing cell. One that is a number or a date stands for that value, however a file spells or stores it. */
final class MissingMarks {
    /** A mark such as 00000000 is a code, and does not make every 0 missing. */
    private static final Pattern PADDED = Pattern.compile("0\\d+");

    private static final Pattern WHOLE_AS_FLOAT = Pattern.compile("-?\\d+\\.0{1,2}");

    /** R writes the mark 0001-01-01 as 1-01-01. */
    private static final Pattern ZEROS_OF_A_YEAR = Pattern.compile("^(?=\\d{4}-\\d\\d-\\d\\d)0{1,3}");

    private final Format format;
    private final Set<String> texts;

    /** @param certain false if the mark has another reading too */
    private record Value(double value, boolean certain) {}

    MissingMarks(Format format) {
        this.format = format;
        this.texts = format.missing().stream()
                .flatMap(mark -> Stream.of(mark, ZEROS_OF_A_YEAR.matcher(mark).replaceFirst("")))
                .map(MissingMarks::plain)
                .collect(Collectors.toSet());
    }

    /** Whether a cell of any kind is spelt as a mark. pandas writes 9999 as 9999.0, among codes and flags too. */
    boolean include(String text) {
        return !texts.isEmpty() && texts.contains(plain(text));
    }

    private static String plain(String text) {
        return text.endsWith("0") && WHOLE_AS_FLOAT.matcher(text).matches()
                ? text.substring(0, text.indexOf('.'))
                : text.strip();
    }

    /** A decoder that leaves to the given one the cells that are no marks. */
    FormatReader.Decoder before(FormatReader.Decoder decoder, Column.Kind kind) {
        List<Value> values = new ArrayList<>();
        for (String mark : format.missing()) {
            List<Double> readings = switch (kind) {
                case NUMBER -> asNumber(Spelling.of(mark));
                case DATE -> asDate(mark.strip());
                case BOOLEAN, TEXT -> List.of();
            };
            readings.forEach(value -> values.add(new Value(value, readings.size() == 1)));
        }
        return new FormatReader.Decoder() {
            @Override
            public double decode(String text) throws BadCell {
                return include(text) ? Double.NaN : stored(decoder.decode(text), Floats.Width.DOUBLE);
            }

            @Override
            public double stored(double value, Floats.Width width) throws BadCell {
                for (Value mark : values) {
                    if (width.round(mark.value) == width.round(value)) {
                        if (!mark.certain) {
                            throw new BadCell(
                                    "may have a mark of \"missing\" that can be read in two ways",
                                    "Write the mark like 9999, 9.9990 or 1900-01-02");
                        }
                        return Double.NaN;
                    }
                }
                return value;
            }
        };
    }

    private List<Double> asNumber(String mark) {
        if (Decoders.INFINITY.matcher(mark).matches()) {
            return List.of(mark.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
        }
        Optional<WrittenNumber> written = WrittenNumber.of(mark);
        if (written.isEmpty() || PADDED.matcher(mark).matches()) {
            return List.of();
        }
        WrittenNumber number = written.get();
        if (number.hasWord() && !format.units().containsValue(number.unit())) {
            return List.of();
        }
        int shift = number.unit().equals("%") && format.percent() == Format.Percent.FRACTION ? 2 : 0;
        return (number.hasTwoReadings() && format.decimal() != null ? Stream.of(format.decimal()) : Stream.of('.', ','))
                .filter(number::fits)
                .map(decimal -> number.exact(decimal).movePointLeft(shift).doubleValue())
                .distinct()
                .toList();
    }

    private List<Double> asDate(String mark) {
        return days(mark, format.dates())
                .map(List::of)
                .orElseGet(() -> Stream.of(DateOrder.values())
                        .flatMap(order -> days(mark, order).stream())
                        .distinct()
                        .toList());
    }

    private Optional<Double> days(String mark, DateOrder order) {
        try {
            return Optional.of(Decoders.date(mark, format.withCells(format.decimal(), order, format.units())));
        } catch (BadCell _) {
            return Optional.empty();
        }
    }
}

package org.larkspur.ingest;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.larkspur.algebra.catalog.Dates;

/**
 * How one site writes its file of a dataset: {@code <dataset>.format.json}. A setting that is null is taken from the
 * file, if the file leaves no doubt.
 *
 * @param escape a backslash, if that comes before a quote within quotes
 * @param headerLine counted from 1
 * @param multiline whether a quoted cell may hold lines that look like rows
 * @param firstYear a year of two digits is one of the hundred that begin here
 * @param dayZero the date from which a spreadsheet counts its serial numbers, in columns of dates
 * @param units for a column of numbers, the currency or unit that may stand beside them
 * @param missing more ways to write a missing cell
 * @param rowNames whether each row begins with a name for which the header has no cell, as R may write it
 * @param rows a {@link ControlTotal}
 */
public record Format(
        String encoding,
        Character separator,
        Character escape,
        @JsonProperty("header_line") Integer headerLine,
        Boolean multiline,
        Character decimal,
        Percent percent,
        DateOrder dates,
        @JsonProperty("first_year") Integer firstYear,
        @JsonProperty("day_zero") String dayZero,
        Map<String, String> units,
        List<String> missing,
        @JsonProperty("row_names") Boolean rowNames,
        Long rows) {
    public static final Format NONE =
            new Format(null, null, null, null, null, null, null, null, null, null, null, null, null, null);

    static final String SUFFIX = ".format.json";

    public enum DateOrder {
        @JsonProperty("day-first")
        DAY_FIRST,
        @JsonProperty("month-first")
        MONTH_FIRST
    }

    /** Whether 12% is 0.12 or 12. */
    public enum Percent {
        @JsonProperty("fraction")
        FRACTION,
        @JsonProperty("points")
        POINTS
    }

    public Format {
        units = units == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(units));
        missing = missing == null ? List.of() : List.copyOf(missing);
        require(
                encoding == null || (encoding.matches("\\w[\\w.:+-]*") && Charset.isSupported(encoding)),
                "\"encoding\" must be one such as \"windows-1252\"");
        require(separator == null || "\"\r\n".indexOf(separator) < 0, "\"separator\" cannot be a quote or a line end");
        require(escape == null || escape == '\\' || escape == '"', "\"escape\" must be a backslash or a quote");
        require(headerLine == null || headerLine >= 1, "\"header_line\" is counted from 1");
        require(
                dayZero == null || Double.isFinite(Dates.parse(dayZero)),
                "\"day_zero\" must be a date such as \"1899-12-30\"");
        require(rows == null || rows >= 0, "\"rows\" cannot be negative");
        require(
                units.values().stream().allMatch(unit -> unit != null && !unit.isBlank()),
                "\"units\" has an empty unit");
        require(decimal == null || decimal == '.' || decimal == ',', "\"decimal\" must be \".\" or \",\"");
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalArgumentException(problem);
        }
    }

    /** The end of an error's message, such as: set "decimal" to "." or "," in &lt;dataset&gt;.format.json */
    static String advice(String setting, String values) {
        return "set \"%s\" to %s in <dataset>%s".formatted(setting, values, SUFFIX);
    }

    Format withLayout(Character between, Character beforeQuote) {
        return new Format(
                encoding,
                between,
                beforeQuote,
                headerLine,
                multiline,
                decimal,
                percent,
                dates,
                firstYear,
                dayZero,
                units,
                missing,
                rowNames,
                rows);
    }

    Format withCells(Character mark, DateOrder order, Map<String, String> beside) {
        return new Format(
                encoding,
                separator,
                escape,
                headerLine,
                multiline,
                mark,
                percent,
                order,
                firstYear,
                dayZero,
                beside,
                missing,
                rowNames,
                rows);
    }

    /** What holds for another file too. */
    public Format withoutRows() {
        return withRows(null);
    }

    /** This, unless it says nothing but a number of rows, which is no reason to forget how the earlier files were read. */
    Format after(Format earlier) {
        return rows != null && withoutRows().equals(NONE) ? earlier.withRows(rows) : this;
    }

    Format withRows(Long count) {
        return new Format(
                encoding,
                separator,
                escape,
                headerLine,
                multiline,
                decimal,
                percent,
                dates,
                firstYear,
                dayZero,
                units,
                missing,
                rowNames,
                count);
    }

    /** Of a file without a byte-order mark. */
    String charset() {
        return encoding == null ? "UTF-8" : encoding;
    }

    char between() {
        return separator == null ? ',' : separator;
    }

    /** For an owner to check: what is unlike a plain CSV file, and could have been taken from the file. */
    public String summary() {
        List<String> parts = new ArrayList<>();
        if (between() != ',') {
            parts.add("cells separated by " + (separator == '\t' ? "tabs" : "'" + separator + "'"));
        }
        if (escape != null && escape == '\\') {
            parts.add("quotes escaped by a backslash");
        }
        if (decimal != null) {
            parts.add(decimal == ',' ? "a decimal comma" : "a decimal point");
        }
        if (dates != null) {
            parts.add(dates == DateOrder.DAY_FIRST ? "the day before the month" : "the month before the day");
        }
        units.forEach((column, unit) -> parts.add(column + " in " + unit));
        return String.join(", ", parts);
    }
}

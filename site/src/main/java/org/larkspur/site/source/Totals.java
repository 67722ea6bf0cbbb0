package org.larkspur.site.source;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/** Adds up a file's numbers, to tell a line of totals from a borrower. */
final class Totals {
    private static final Pattern LABEL = Pattern.compile(
            "(?iu)(.* )?((sub-?)?total(s|e|es|t)?|totaal|sum|\\p{L}*summe|gesamt(ergebnis)?|итого|合計|合计)( .*)?:?");

    private static final Pattern AVERAGE = Pattern.compile("(?i)(average|mean|avg|mittelwert|moyenne):?");

    /** The cells may be rounded for show, and their total not. */
    static final double ROUNDED_FOR_SHOW = 1e-3;

    /** Without a label the numbers alone must leave no doubt: many of them, and a close match. */
    private static final double TOLERANCE = 1e-6;

    private static final int FEWEST_TERMS = 10;
    private static final long INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final List<FormatReader.Field> fields;
    private final int[] numeric;
    private final double[] sums;
    private final double[] largest;
    private final double[] runnerUp;
    private final long[] lineOfLargest;
    private final long[] terms;
    private final SubtotalSearch subtotals;
    private final String unit;

    /**
     * @param keyed whether the rows have keys, which a subtotal would lack
     * @param unit what a place in the file counts: lines or rows
     */
    Totals(List<FormatReader.Field> fields, boolean keyed, String unit) {
        this.unit = unit;
        this.fields = fields;
        this.numeric = IntStream.range(0, fields.size())
                .filter(at -> fields.get(at).kind() == Column.Kind.NUMBER)
                .toArray();
        this.sums = new double[fields.size()];
        this.largest = new double[fields.size()];
        this.runnerUp = new double[fields.size()];
        this.lineOfLargest = new long[fields.size()];
        this.terms = new long[fields.size()];
        this.subtotals = keyed || numeric.length == 0 ? null : new SubtotalSearch(numeric, fields.size());
    }

    /** The row's first cell that is not empty, if it says "Total" or the like, or in the last row "Average". */
    static Optional<String> labelOf(List<String> texts, boolean last) {
        for (String text : texts) {
            if (!text.isEmpty()) {
                boolean isLabel = (mayBeLabel(text) && LABEL.matcher(text).matches())
                        || (last && AVERAGE.matcher(text).matches());
                return isLabel ? Optional.of(text) : Optional.empty();
            }
        }
        return Optional.empty();
    }

    /** Spares most rows the pattern. */
    private static boolean mayBeLabel(String text) {
        if (!Character.isLetter(text.charAt(0))) {
            return false;
        }
        String lower = text.toLowerCase(Locale.ROOT);
        return lower.contains("tota") || lower.contains("sum") || lower.contains("gesamt") || lower.charAt(0) > 'ž';
    }

    void add(double[] cells, long line) {
        for (int at : numeric) {
            int counts = counts(cells[at]);
            sums[at] += Double.longBitsToDouble(Double.doubleToRawLongBits(cells[at]) & -counts);
            terms[at] += counts;
            if (Math.abs(cells[at]) > runnerUp[at]) {
                rank(at, cells[at], line);
            }
        }
        if (subtotals != null) {
            subtotals.add(cells, line);
        }
    }

    /** 1 unless the cell is zero or missing. A branch on that would be mispredicted. */
    static int counts(double cell) {
        long size = Double.doubleToRawLongBits(cell) & Long.MAX_VALUE;
        return (int) ((-size & (size - INFINITY - 1)) >>> 63);
    }

    private void rank(int at, double value, long line) {
        runnerUp[at] = Math.min(Math.abs(value), Math.abs(largest[at]));
        if (Math.abs(value) > Math.abs(largest[at])) {
            largest[at] = value;
            lineOfLargest[at] = line;
        }
    }

    /**
     * Whether a row with a label is the table's line of totals, which ends it. A draft reads no numbers, and leaves it to
     * the import to check them.
     *
     * @throws ImportException if it is neither that nor a borrower, as with a subtotal
     */
    boolean passesOver(String label, List<String> texts, double[] cells, long line, boolean last)
            throws ImportException {
        int[] larger = IntStream.of(numeric)
                .filter(at -> Math.abs(cells[at]) > Math.abs(largest[at]))
                .toArray();
        boolean addsUp = IntStream.of(larger)
                .anyMatch(
                        at -> terms[at] > 2 && Math.abs(cells[at] - sums[at]) <= ROUNDED_FOR_SHOW * Math.abs(sums[at]));
        // A firm called Total Wine has other text, and no amount above all the rest.
        boolean isBorrower = larger.length == 0
                && !label.matches("(?i)(grand )?totals?:?")
                && texts.stream().filter(Totals::isWords).count() > 1;
        if (last && (addsUp || (isDrafting() && !isBorrower))) {
            return true;
        } else if (isLevel(label) || isBorrower || (!addsUp && !last)) {
            return false;
        }
        throw new ImportException(
                "line " + line + " looks like a line of totals, subtotals or averages. Delete such lines");
    }

    /** Whether a cell has words that the schema gives no meaning. */
    boolean isRemark(String text) {
        return isWords(text) && !isDrafting() && !isLevel(text);
    }

    private static boolean isWords(String text) {
        return text.chars().anyMatch(Character::isLetter)
                && !Decoders.isMissing(text, Column.Kind.NUMBER)
                && !KindTally.isValue(text);
    }

    private boolean isLevel(String text) {
        return fields.stream().anyMatch(field -> field.levels().contains(text));
    }

    private boolean isDrafting() {
        return FormatReader.Field.allObserve(fields);
    }

    /** Wherever it stands, and whatever it is called, a total is as large as the rest of its column together. */
    void requireNone(long rows) throws ImportException {
        for (int n = 0; n < numeric.length; n++) {
            int at = numeric[n];
            double size = Math.abs(largest[at]);
            if (terms[at] > Math.max(FEWEST_TERMS, rows / 2)
                    && size > 3 * runnerUp[at]
                    && Math.abs(sums[at] - 2 * largest[at]) < TOLERANCE * size) {
                throw new ImportException(
                        "%s %d looks like a line of totals: in column '%s' it has the sum of all the others. Delete it"
                                .formatted(
                                        unit, lineOfLargest[at], fields.get(at).name()));
            }
            OptionalLong line = subtotals == null ? OptionalLong.empty() : subtotals.firstLine(n);
            if (line.isPresent()) {
                throw new ImportException(
                        "%s %d looks like the first of several subtotals: in column '%s' each has the sum of the %ss beside it. Delete them or, if they are borrowers, give every row a 'key'"
                                .formatted(
                                        unit, line.getAsLong(), fields.get(at).name(), unit));
            }
        }
    }
}

package org.larkspur.ingest;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/**
 * Finds the lines of a text file that say that they are no rows, by a label such as "Total" that is no level. This catches a
 * spreadsheet's usual additions. Only a {@link ControlTotal} rules out all others.
 */
final class LabelledLines {
    private static final String SUMS =
            "total[est]?( g[eé]n[eé]ral)?|totaal|sum|summe|gesamt(summe|ergebnis)?|итого|合計|合计";

    /** As spreadsheets call their last line of sums. */
    private static final Pattern TOTAL = Pattern.compile("(?iu)(grand )?(" + SUMS + ") ?:?");

    /** Such as "North Total". That may be a firm's name too. */
    private static final Pattern SUBTOTAL = Pattern.compile("(?iu)(.* )?(sub-?|zwischen)?(" + SUMS + ")([ :].*)?");

    /** These are nobody's name, and no value of a column. */
    private static final Pattern NO_NAME = Pattern.compile("(?iu)(sub[- ]?|grand |zwischen)(" + SUMS + ") ?:?");

    private static final Pattern SUMMARY = Pattern.compile("(?iu)(" + SUMS
            + ") ?:?|((weighted )?(average|avg|mean)|median|min(imum)?|max(imum)?|count|st(d\\.? ?)?dev)[.:]?");

    /** A flag or a small count is the sum of fewer by accident. */
    private static final int MANY_TERMS = 10;

    /** Above so few rows, any gap is new. */
    private static final int FEWEST_ROWS = 20;

    private final Set<String> levels;
    private final ColumnSums sums;
    private final boolean keyed;
    private final boolean drafting;
    private final boolean counted;
    private final int[] textColumns;

    /** The labels that have stood above a plain row, and so are ordinary values. */
    private final Set<String> ordinary = new HashSet<>();

    /** Those of the doubtful lines that no plain row has followed, and the first of those lines or 0. */
    private final Set<String> closing = new HashSet<>();

    private long firstClosing;
    private long rows;

    /** @param counted whether the number of rows is stated, which settles all but a labelled sum */
    LabelledLines(List<String> header, List<FormatReader.Field> fields, boolean counted) {
        this.levels = fields.stream().flatMap(field -> field.levels().stream()).collect(Collectors.toSet());
        this.sums = new ColumnSums(fields);
        this.keyed = header.contains(RowSource.KEY);
        this.drafting = FormatReader.Field.allObserve(fields);
        this.counted = counted;
        Set<String> values = fields.stream()
                .filter(field -> field.kind() != Column.Kind.TEXT)
                .map(FormatReader.Field::name)
                .collect(Collectors.toSet());
        this.textColumns = IntStream.range(0, header.size())
                .filter(at ->
                        !values.contains(header.get(at)) && !header.get(at).equals(RowSource.KEY))
                .toArray();
    }

    /** Whether the last line is the table's totals, and no row. A draft reads no numbers, and leaves it to the import to check them. */
    boolean isTotal(List<String> texts, double[] cells, boolean hasKey) {
        boolean labelled = texts.stream()
                .filter(LabelledLines::isWords)
                .limit(1)
                .anyMatch(text -> TOTAL.matcher(text).matches() && !levels.contains(text));
        return !hasKey && (keyed || labelled) && (drafting || sums.areIn(cells, 2));
    }

    /** Takes each other line. */
    void add(List<String> texts, double[] cells, long line, boolean last) throws ImportException {
        if (drafting) {
            return;
        }
        if (sums.anyIsIn(cells, MANY_TERMS) && SUBTOTAL.matcher(labelOf(texts)).matches()) {
            requirePlainEnd();
            throw new ImportException(
                    "line %d is labelled as a total, and has the sum of the rows above it. Delete the lines of totals"
                            .formatted(line));
        }
        if (!counted) {
            String label = labelOf(texts);
            String doubt = doubtAbout(label, texts);
            boolean subtotal = NO_NAME.matcher(label).matches()
                    || (sums.anyIsIn(cells, 2) && SUBTOTAL.matcher(label).matches());
            if (subtotal || !doubt.isEmpty() || (last && sums.areIn(cells, MANY_TERMS))) {
                firstClosing = firstClosing == 0 ? line : firstClosing;
                closing.add(doubt);
            } else if (firstClosing > 0) {
                ordinary.addAll(closing);
                closing.clear();
                firstClosing = 0;
            }
            if (subtotal || last) {
                requirePlainEnd();
            }
        }
        sums.add(cells);
        rows++;
    }

    /** Of the lines so far. */
    void requirePlainEnd() throws ImportException {
        if (firstClosing > 0) {
            throw new ImportException(
                    "line %d looks like a line of totals or averages, or a note. Delete such lines or, if it is a borrower, %s"
                            .formatted(firstClosing, ControlTotal.ADVICE));
        }
    }

    /** The line's label if that names a summary, "note" if it has words and nothing else, and otherwise nothing. */
    private String doubtAbout(String label, List<String> texts) {
        String doubt = "";
        if (SUMMARY.matcher(label).matches()) {
            doubt = label;
        } else if (texts.size() > 2 && isNote(label, texts)) {
            doubt = "note";
            if (rows < FEWEST_ROWS) {
                ordinary.add(doubt);
            }
        }
        return ordinary.contains(doubt) ? "" : doubt;
    }

    /** An identifier such as LN-17 is a row, though all its other cells are missing. */
    private static boolean isNote(String label, List<String> texts) {
        return texts.stream().allMatch(text -> text.isBlank() || text.strip().equals(label))
                && isWords(label)
                && !label.matches("\\S*\\d\\S*");
    }

    /** Its first cell of text, unless that is a level. */
    private String labelOf(List<String> texts) {
        for (int at : textColumns) {
            String text = texts.get(at).strip();
            if (text.chars().anyMatch(Character::isLetter)) {
                return levels.contains(text) ? "" : text;
            }
        }
        return "";
    }

    private static boolean isWords(String text) {
        return text.chars().anyMatch(Character::isLetter)
                && !Decoders.isMissing(text, Column.Kind.NUMBER)
                && !KindTally.isValue(text);
    }
}

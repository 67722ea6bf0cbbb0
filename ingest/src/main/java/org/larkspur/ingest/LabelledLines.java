package org.larkspur.ingest;

import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/**
 * Finds the lines of a text file that are laid out unlike its rows: headings, notes, and summaries such as "Average". A line has a
 * label if it has words that are new to their column. Above the last line, a label alone refuses a line only among names.
 */
final class LabelledLines {
    /** As spreadsheets call their last line of sums. */
    private static final Pattern TOTAL = Pattern.compile(
            "(?iu)((grand )?total[est]?( g[eé]n[eé]ral)?|totaal|sum|summe|gesamt(summe|ergebnis)?|итого|合計|合计) ?:?");

    /** Among names, nothing else tells a last line of round medians from a loan. */
    private static final Pattern STATISTIC =
            Pattern.compile("(?i)((weighted )?(average|avg|mean)|median|min(imum)?|max(imum)?|count)[.:]?");

    /** These could be levels, but they are nobody's name, as Max and Min are. */
    private static final Pattern NO_NAME =
            Pattern.compile("(?i)(?!(min|max)$)(" + STATISTIC + "|(sub-?)?" + TOTAL + ")");

    private static final int COLUMNS_WATCHED = 4;
    private static final int HEADINGS_COMPARED = 1000;

    /** Above so few rows, any words and any gap are new. */
    private static final int FEWEST_ROWS = 20;

    private final Set<String> levels;
    private final Totals totals;
    private final boolean keyed;
    private final boolean drafting;
    private final int[] watched;
    private final List<TextForms> forms;
    private final long[] firstStatistics;
    private final Set<String> headings = new HashSet<>();
    private long rows;
    private long bareLines;
    private long rowsAboveHeadings;
    private long firstHeading;
    private boolean hasBareRows;

    /** The first of the doubtful lines that no plain row has followed, or 0. */
    private long firstClosing;

    /** @param counted whether the owner has stated the number of rows, which then settles every doubt */
    LabelledLines(List<String> header, List<FormatReader.Field> fields, Totals totals, boolean counted) {
        this.levels = fields.stream().flatMap(field -> field.levels().stream()).collect(Collectors.toSet());
        this.totals = totals;
        this.keyed = header.contains(RowSource.KEY);
        this.drafting = FormatReader.Field.allObserve(fields);
        Set<String> values = fields.stream()
                .filter(field -> field.kind() != Column.Kind.TEXT)
                .map(FormatReader.Field::name)
                .collect(Collectors.toSet());
        this.watched = IntStream.range(0, header.size())
                .filter(at ->
                        !values.contains(header.get(at)) && !header.get(at).equals(RowSource.KEY))
                .limit(drafting || counted ? 0 : COLUMNS_WATCHED)
                .toArray();
        this.forms = IntStream.of(watched).mapToObj(_ -> new TextForms()).toList();
        this.firstStatistics = new long[watched.length];
    }

    /** Whether the last line is the table's totals, and no row. A draft reads no numbers, and leaves it to the import to check them. */
    boolean isTotal(List<String> texts, double[] cells, boolean hasKey) {
        return !hasKey && (keyed || beginsWith(TOTAL, texts)) && (drafting || totals.areIn(cells, 2));
    }

    private boolean beginsWith(Pattern label, List<String> texts) {
        return texts.stream()
                .filter(LabelledLines::isWords)
                .limit(1)
                .anyMatch(text -> label.matcher(text).matches() && !levels.contains(text));
    }

    /** Whether it needs to see the lines. */
    boolean watches() {
        return watched.length > 0;
    }

    /**
     * Takes each other line, before {@link Totals} does.
     *
     * @return whether it has a label
     */
    boolean add(List<String> texts, double[] cells, long line, boolean last) throws ImportException {
        boolean labelled = false;
        boolean standsOut = false;
        boolean unique = true;
        boolean bare = !keyed && !hasBareRows && texts.size() > 1 && isBare(texts);
        for (int n = 0; n < watched.length; n++) {
            String text = texts.get(watched[n]);
            TextForms column = forms.get(n);
            if (bare && !text.isEmpty()) {
                noteBare(text, column.isNew(text), texts.size() > 2 || !column.isFreeText(), line);
                labelled = true;
            } else if (!text.isEmpty()) {
                long above = column.add(text, line);
                boolean label = above < 2 && text.chars().anyMatch(Character::isLetter);
                labelled |= label;
                unique &= above == 0 && column.hasOneLoneForm();
                standsOut |= label && !column.isFreeText() && !levels.contains(text);
                if (label
                        && !keyed
                        && firstStatistics[n] == 0
                        && NO_NAME.matcher(text).matches()
                        && beginsWith(NO_NAME, texts)) {
                    firstStatistics[n] = line;
                }
            }
        }
        int gaps = labelled && texts.contains("") ? totals.firstGapsIn(cells) : 0;
        if ((gaps > 0 && totals.areIn(cells, 3))
                || (last && labelled && (beginsWith(TOTAL, texts) || beginsWith(STATISTIC, texts)))) {
            requireNone();
            throw totals.maybeSummary(line);
        }
        boolean odd = standsOut
                ? unique || gaps > 0 || totals.isFarExceededBy(cells)
                : last && cells.length > 1 && 2 * gaps >= cells.length;
        if (odd && !keyed && rows >= FEWEST_ROWS) {
            firstClosing = firstClosing == 0 ? line : firstClosing;
        } else if (!standsOut) {
            firstClosing = 0;
        }
        rows++;
        return labelled;
    }

    private static boolean isBare(List<String> texts) {
        int filled = 0;
        for (int at = 0; at < texts.size() && filled < 2; at++) {
            filled += texts.get(at).isEmpty() ? 0 : 1;
        }
        return filled == 1;
    }

    /**
     * A line of one cell is a heading or a note, unless such lines show themselves to be rows: the first has words that rows above it have,
     * or two have the same.
     *
     * @param telling false for a name beside a single missing cell
     */
    private void noteBare(String text, boolean isNew, boolean telling, long line) {
        boolean isCode = text.indexOf(' ') < 0 && DataFiles.DIGITS.matcher(text).find();
        hasBareRows = !telling || (!isNew && (firstHeading == 0 || isCode)) || headings.contains(text);

        bareLines++;
        if (headings.size() < HEADINGS_COMPARED) {
            headings.add(text);
        }
        if (firstHeading == 0) {
            firstHeading = line;
            rowsAboveHeadings = rows;
        }
    }

    /** Once every line has been seen. */
    void requireNone() throws ImportException {
        if (firstHeading > 0
                && !hasBareRows
                && rows >= FEWEST_ROWS
                && (rowsAboveHeadings + bareLines == rows || !totals.gapsExplain(bareLines, rows))) {
            throw new ImportException(
                    "line %d looks like a note or a heading: it has words, and nothing else. Delete such lines or, if it is a borrower, %s"
                            .formatted(firstHeading, Format.adviceToStateRows()));
        }
        for (int n = 0; n < watched.length; n++) {
            if (firstStatistics[n] > 0 && forms.get(n).isFreeText()) {
                throw totals.maybeSummary(firstStatistics[n]);
            }
        }
        OptionalLong nameless = keyed || watched.length == 0 || watched[0] > 0
                ? OptionalLong.empty()
                : forms.getFirst().firstWithoutIdentifier();
        if (nameless.isPresent() || firstClosing > 0) {
            throw totals.maybeSummary(nameless.orElse(firstClosing));
        }
    }

    static boolean isWords(String text) {
        return text.chars().anyMatch(Character::isLetter)
                && !Decoders.isMissing(text, Column.Kind.NUMBER)
                && !KindTally.isValue(text);
    }
}

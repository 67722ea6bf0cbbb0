package org.larkspur.site.source;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Column;

/**
 * Decides about the lines of a text file that begin with a word such as "Total" or "Average". Only a last line whose sums are all
 * right is left out, and never one with a key or a level. Any other is a row, or stops the import.
 */
final class LabelledLines {
    private static final Set<String> STATISTICS = Set.of(
            ("total totals totale totales totalt totaal subtotal subtotals subtotale subtotales subtotaal sum gesamt gesamtergebnis итого 合計 合计"
                            + " average averages mean avg mittelwert durchschnitt moyenne promedio gemiddelde median minimum maximum"
                            + " count anzahl stdev stddev deviation variance")
                    .split(" "));

    /** These are also people's names and codes, so they raise a doubt only at the end of the table. */
    private static final Set<String> SHORT = Set.of("min", "max", "std", "sd");

    private static final Set<String> QUALIFIERS = Set.of("grand", "sub", "weighted", "overall", "standard");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[ :.()-]+");

    private final Set<String> levels;
    private final Totals totals;
    private final boolean counted;
    private final boolean drafting;

    /** The first of the doubtful lines that no plain row has followed, or 0. */
    private long firstDoubtful;

    /** @param counted whether the owner has stated the number of rows, which then settles every doubt */
    LabelledLines(List<FormatReader.Field> fields, Totals totals, boolean counted) {
        this.levels = fields.stream().flatMap(field -> field.levels().stream()).collect(Collectors.toSet());
        this.totals = totals;
        this.counted = counted;
        this.drafting = FormatReader.Field.allObserve(fields);
    }

    /** The line's first cell that is not empty, if it has such a word and is no level. Every line is shown to this, in order. */
    Optional<String> labelOf(List<String> texts) {
        for (String text : texts) {
            if (!text.isEmpty()) {
                if (Character.isLetter(text.charAt(0))
                        && !isLevel(text)
                        && wordsOf(text).stream()
                                .anyMatch(word -> isStatistic(word)
                                        || (SHORT.contains(word)
                                                && !DataFiles.DIGITS
                                                        .matcher(text)
                                                        .find()))) {
                    return Optional.of(text);
                }
                break;
            }
        }
        firstDoubtful = 0;
        return Optional.empty();
    }

    /**
     * Whether a line with a label is the table's line of totals, which ends it. A draft reads no numbers, and leaves it to
     * the import to check them.
     *
     * @throws ImportException if it may be neither that nor a borrower
     */
    boolean passesOver(String label, List<String> texts, double[] cells, boolean hasKey, long line, boolean last)
            throws ImportException {
        boolean bare = wordsOf(label).stream().allMatch(word -> isStatistic(word) || QUALIFIERS.contains(word));
        // A firm called Total Wine has other text, and no amount above all the rest.
        boolean likeBorrower = !totals.isExceededBy(cells)
                && texts.stream().filter(LabelledLines::isWords).count() > 1;
        if (drafting) {
            return last && !hasKey && (bare || !likeBorrower);
        }
        boolean addsUp = totals.termsAddedIn(cells) >= (bare ? 2 : Totals.FEWEST_TERMS);
        if (last && !hasKey && addsUp && totals.agreeWith(cells)) {
            return true;
        } else if (counted) {
            return false;
        } else if (hasKey
                ? addsUp && totals.agreeWith(cells)
                : totals.termsAddedIn(cells) > 2 || (bare && !likeBorrower)) {
            throw totals.maybeSummary(firstDoubtful > 0 ? firstDoubtful : line);
        }
        if (hasKey || (likeBorrower && !bare)) {
            firstDoubtful = 0;
        } else if (firstDoubtful == 0) {
            firstDoubtful = line;
        }
        return false;
    }

    /** Once every line has been seen. */
    void requireNoneAtTheEnd() throws ImportException {
        if (firstDoubtful > 0) {
            throw totals.maybeSummary(firstDoubtful);
        }
    }

    /** Whether a cell has words that the schema gives no meaning. */
    boolean isRemark(String text) {
        return isWords(text) && !drafting && !isLevel(text);
    }

    private static List<String> wordsOf(String label) {
        return BETWEEN_WORDS.splitAsStream(label.toLowerCase(Locale.ROOT)).toList();
    }

    private static boolean isStatistic(String word) {
        return STATISTICS.contains(word) || word.endsWith("summe");
    }

    private static boolean isWords(String text) {
        return text.chars().anyMatch(Character::isLetter)
                && !Decoders.isMissing(text, Column.Kind.NUMBER)
                && !KindTally.isValue(text);
    }

    private boolean isLevel(String text) {
        return levels.contains(text);
    }
}

package org.larkspur.ingest;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** The forms that one column's cells take. A form has # for each word with a digit, so LN-0017 is # and "Branch 12" is "Branch #". */
final class TextForms {
    private static final int MOST_FORMS = 1000;
    private static final int CODES_SAMPLED = 1000;

    private static final class Form {
        final long firstLine;
        long cells;

        Form(long firstLine) {
            this.firstLine = firstLine;
        }
    }

    private final Map<String, Form> forms = new HashMap<>();
    private final Set<String> codes = new HashSet<>();
    private final BitSet codeCharacters = new BitSet();
    private int codesSampled;
    private int loneForms;
    private long cells;

    /** @return how many cells above had its form */
    long add(String text, long line) {
        String name = formOf(text);
        cells++;
        if (codesSampled < CODES_SAMPLED && !name.equals(text) && forms.containsKey(name)) {
            codesSampled++;
            codes.add(text);
            text.chars().forEach(codeCharacters::set);
        }
        Form form = forms.size() < MOST_FORMS ? forms.computeIfAbsent(name, _ -> new Form(line)) : forms.get(name);
        if (form == null) {
            return 0;
        }
        loneForms += form.cells == 0 ? 1 : form.cells == 1 ? -1 : 0;
        return form.cells++;
    }

    boolean isNew(String text) {
        return !forms.containsKey(formOf(text));
    }

    /** Whether every form but one has come more than once. */
    boolean hasOneLoneForm() {
        return loneForms == 1;
    }

    /** Names, say, among which new words are no sign of anything. */
    boolean isFreeText() {
        return forms.size() == MOST_FORMS || 2L * forms.size() > cells;
    }

    /** In a column of identifiers, which differ from each other and have one form, the first line that has words in place of one. */
    OptionalLong firstWithoutIdentifier() {
        boolean identifiers = codes.size() >= Totals.FEWEST_TERMS
                && 10 * codes.size() > 9 * codesSampled
                && forms.entrySet().stream()
                        .anyMatch(form -> form.getKey().contains("#") && 10 * form.getValue().cells >= 9 * cells);
        return forms.entrySet().stream()
                .filter(form -> identifiers
                        && LabelledLines.isWords(form.getKey())
                        && !form.getKey().chars().filter(Character::isLetter).allMatch(codeCharacters::get))
                .mapToLong(form -> form.getValue().firstLine)
                .min();
    }

    private static String formOf(String text) {
        StringBuilder form = new StringBuilder(text.length());
        for (int at = 0; at < text.length(); at++) {
            if (Character.isDigit(text.charAt(at))) {
                form.setLength(form.lastIndexOf(" ") + 1);
                form.append('#');
                int space = text.indexOf(' ', at);
                at = (space < 0 ? text.length() : space) - 1;
            } else {
                form.append(text.charAt(at));
            }
        }
        return form.toString();
    }
}

package org.larkspur.ingest;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** One spelling for texts that look the same: an accent is joined to its letter, and any run of spaces is one space. */
final class Spelling {
    private static final Pattern INVISIBLE = Pattern.compile("[" + CellWords.INVISIBLE + "]");
    private static final Pattern SPACES = Pattern.compile("[" + CellWords.SPACES + "]+");

    private Spelling() {}

    static String of(String text) {
        if (isPlain(text)) {
            return text.strip();
        }
        String visible = INVISIBLE.matcher(text).replaceAll("");
        return Normalizer.normalize(SPACES.matcher(visible).replaceAll(" ").strip(), Normalizer.Form.NFC);
    }

    private static boolean isPlain(String text) {
        char before = 0;
        for (int i = 0; i < text.length(); before = text.charAt(i++)) {
            char next = text.charAt(i);
            if (next < ' ' || (next > '~' && (next < 'À' || next > 'ž')) || (next == ' ' && before == ' ')) {
                return false;
            }
        }
        return true;
    }
}

package org.larkspur.site.source;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** One spelling for texts that look the same: an accent is joined to its letter, and any run of spaces is one space. */
final class Spelling {
    /** Padding, soft hyphens, zero-width spaces, marks of direction and byte-order marks. */
    private static final Pattern INVISIBLE =
            Pattern.compile("[\\x00\\xAD\\x{200B}\\x{200E}\\x{200F}\\x{2060}\\x{FEFF}]");

    private static final Pattern SPACES = Pattern.compile("[\\h\\v]+");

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

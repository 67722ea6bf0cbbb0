package org.larkspur.algebra;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number of bytes as people write it: {@code 64MiB}, {@code 2GB}, {@code 512m}. */
public record ByteSize(long bytes) {
    private static final Pattern FORM =
            Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([kmgt])(i?b?)|b?)", Pattern.CASE_INSENSITIVE);
    private static final String PREFIXES = "kMGT";

    public static ByteSize parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a size such as 64MiB or 2GB");
        }
        double unit = 1;
        if (parts.group(2) != null) {
            int power = 1 + "kmgt".indexOf(parts.group(2).toLowerCase(Locale.ROOT));
            unit = Math.pow(parts.group(3).equalsIgnoreCase("b") ? 1000 : 1024, power);
        }
        return new ByteSize(Math.round(Double.parseDouble(parts.group(1)) * unit));
    }

    @Override
    public String toString() {
        int power = Math.clamp((long) (Math.log10(bytes) / 3), 0, PREFIXES.length());
        return power == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, power), PREFIXES.charAt(power - 1));
    }
}

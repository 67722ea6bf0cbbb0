package org.larkspur.algebra.catalog;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;

/** Dates as files and scripts spell them: year first, and perhaps a time, which is in UTC unless it has an offset. */
public final class Dates {
    private static final int DATE_LENGTH = "2000-01-31".length();
    private static final double MICROSECONDS_A_DAY = 86_400e6;

    private Dates() {}

    /** Days since 1970-01-01, or NaN if the text is not a date. */
    public static double parse(String text) {
        if (text.length() < DATE_LENGTH || "-/".indexOf(text.charAt(4)) < 0 || text.charAt(7) != text.charAt(4)) {
            return Double.NaN;
        }
        String iso = text.replace('/', '-').replace(' ', 'T');
        try {
            if (iso.length() == DATE_LENGTH) {
                return (double) LocalDate.parse(iso).toEpochDay();
            }
            OffsetDateTime time = iso.indexOf('-', DATE_LENGTH) > 0 || iso.contains("+") || iso.endsWith("Z")
                    ? OffsetDateTime.parse(iso)
                    : LocalDateTime.parse(iso).atOffset(ZoneOffset.UTC);
            return (time.toEpochSecond() * 1_000_000 + Math.floorDiv(time.getNano(), 1000)) / MICROSECONDS_A_DAY;
        } catch (DateTimeException _) {
            return Double.NaN;
        }
    }
}

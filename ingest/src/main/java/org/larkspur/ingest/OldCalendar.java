package org.larkspur.ingest;

import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.DoubleUnaryOperator;

/**
 * Converts the dates of a Parquet file whose writer noted that it used {@link GregorianCalendar}, which is Julian before
 * 1582 and has other time zones before 1900. Spark's 0001-01-01 is then stored as the day that others call 0000-12-30.
 */
final class OldCalendar {
    private static final String SPARK = "org.apache.spark.";
    private static final double MILLIS_A_DAY = 86_400_000;

    /** From then on the two calendars agree. */
    private static final long FIRST_OF_1900 = LocalDate.of(1900, 1, 1).toEpochDay();

    /** The types that a writer may store in the old calendar. */
    enum Stored {
        DATE,
        INSTANT,
        INT96
    }

    private final Map<String, String> notes;
    private final ZoneId zone;

    /** @param notes the file's keys and values */
    OldCalendar(Map<String, String> notes) {
        this.notes = notes;
        String written = notes.getOrDefault(SPARK + "timeZone", "UTC");
        // Spark takes an hour or a minute of one digit, as in GMT+8:00, and notes it as given.
        this.zone = ZoneId.of(written.replaceAll("(?<=[+-])(?=\\d:)|(?<=:)(?=\\d$)", "0"), ZoneId.SHORT_IDS);
    }

    /** From the stored days since 1970 to those that the writer meant. */
    DoubleUnaryOperator conversionOf(Stored type) {
        boolean isOld = switch (type) {
            case DATE -> hasOldDates() || "false".equals(notes.get("writer.date.proleptic"));
            case INSTANT -> hasOldDates();
            case INT96 -> notes.containsKey(SPARK + "legacyINT96") || isBySpark("([0-2]|3\\.0)\\..*");
        };
        ZoneId place = type == Stored.DATE ? ZoneOffset.UTC : zone;
        return isOld
                ? days -> days < FIRST_OF_1900 && Double.isFinite(days) ? converted(days, place) : days
                : DoubleUnaryOperator.identity();
    }

    private boolean hasOldDates() {
        return notes.containsKey(SPARK + "legacyDateTime") || isBySpark("[0-2]\\..*");
    }

    /** The oldest releases noted their columns, but not their version. */
    private boolean isBySpark(String versions) {
        String version = notes.get(SPARK + "version");
        return version == null ? notes.containsKey(SPARK + "sql.parquet.row.metadata") : version.matches(versions);
    }

    /** A Julian leap day that the new calendar lacks becomes the first of March, as in Spark. */
    private static double converted(double days, ZoneId zone) {
        long millis = Math.round(days * MILLIS_A_DAY);
        Calendar old = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
        old.setTimeInMillis(millis);
        int year = old.get(Calendar.ERA) == GregorianCalendar.AD ? old.get(Calendar.YEAR) : 1 - old.get(Calendar.YEAR);
        ZonedDateTime meant = LocalDate.of(year, old.get(Calendar.MONTH) + 1, 1)
                .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1L)
                .atTime(LocalTime.of(
                        old.get(Calendar.HOUR_OF_DAY),
                        old.get(Calendar.MINUTE),
                        old.get(Calendar.SECOND),
                        old.get(Calendar.MILLISECOND) * 1_000_000))
                .atZone(zone);
        return meant.toInstant().toEpochMilli() / MILLIS_A_DAY + (days - millis / MILLIS_A_DAY);
    }
}

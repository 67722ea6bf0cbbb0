package org.larkspur.cli;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.TypeConversionException;

/** A day as an option gives it. */
public final class DateOption {
    private DateOption() {}

    public static LocalDate parse(String text) {
        if (!text.matches("[1-9]\\d{3}-\\d{2}-\\d{2}")) {
            throw new TypeConversionException("'%s' is not a date; write it as 2025-03-31".formatted(text));
        }
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException _) {
            throw new TypeConversionException("the calendar has no day " + text);
        }
    }
}

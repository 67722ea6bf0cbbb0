package org.larkspur.ingest;

import java.math.BigDecimal;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.larkspur.algebra.catalog.Column;

/**
 * Reads one file's column of borrowers. An identifier that is spelt as a whole number is that number, so 310004109.0,
 * 3.10004109E8 and 310,004,109 are one person. Any other is its text.
 */
final class BorrowerNames {
    /** An exponent needs a decimal mark or a sign beside it, since 12E34 is as likely to be a code. */
    private static final Pattern NUMBER =
            Pattern.compile("-?\\d++(([.,]\\d++|[ '’]\\d{3})++([eE][-+]?\\d{1,3})?|[eE]\\+\\d{1,3})");

    /** So many honest numbers all fit a float of 32 bits by chance in at most one file of a million. */
    private static final int ENOUGH_TO_TELL_A_FLOAT = 20;

    private static final String LOST_DIGITS = "is a number that may have lost digits";
    private static final String ADVICE = "Export the borrowers again from their source, as text or as integers";

    private final MissingMarks marks;
    private final Character decimal;

    /** Of the numbers that are written as floats, and are too large for all their neighbours to fit in 32 bits. */
    private final LongAdder fittingSingles = new LongAdder();

    private volatile boolean widerThanSingles;

    BorrowerNames(FormatReader reader) {
        marks = new MissingMarks(reader.format());
        decimal = reader.decimalOfIdentifiers();
    }

    interface Use {
        double of(String identifier) throws BadCell;
    }

    FormatReader.Decoder decoder(Use use) {
        return new FormatReader.Decoder() {
            @Override
            public double decode(String text) throws BadCell {
                return use.of(identifierIn(text, decimal, Floats.Width.DOUBLE));
            }

            @Override
            public FormatReader.Decoder ofPrintedNumbers(Floats.Width width) {
                return text -> use.of(identifierIn(text, '.', width));
            }
        };
    }

    /** For a file that has been read. A text file has no types, so only all its cells together show that they were such floats. */
    void requireAllDigits(String column) throws ImportException {
        if (!widerThanSingles && fittingSingles.sum() >= ENOUGH_TO_TELL_A_FLOAT) {
            throw new ImportException(
                    "column '%s' has only numbers that fit a 32-bit float, so they may have lost digits. %s"
                            .formatted(column, ADVICE));
        }
    }

    private String identifierIn(String text, Character mark, Floats.Width width) throws BadCell {
        String identifier = Spelling.of(text);
        if (marks.include(text) || Decoders.isMissing(identifier, Column.Kind.NUMBER)) {
            throw new BadCell(
                    "is empty", "Every row needs its borrower. Give one who is unknown an identifier of its own");
        }
        WrittenNumber number = NUMBER.matcher(identifier).matches()
                ? WrittenNumber.of(identifier).orElse(null)
                : null;
        return number == null || !(number.fits('.') || number.fits(','))
                ? identifier
                : wholeIn(identifier, number, number.markGiven(mark), width);
    }

    private String wholeIn(String text, WrittenNumber number, char mark, Floats.Width width) throws BadCell {
        BigDecimal value = number.exact(mark);
        if (value.stripTrailingZeros().scale() > 0) {
            return text;
        }
        if (text.indexOf(mark) >= 0 || !number.exponent().isEmpty()) {
            // Spreadsheets and printf round to the digits that they show. Java, whose exponents have no plus, leaves
            // out only zeros.
            boolean cutShort = number.exponent().contains("+") && value.scale() < 0;
            if (cutShort || Math.abs(value.doubleValue()) >= width.wholeLimit()) {
                throw new BadCell(LOST_DIGITS, ADVICE);
            }
            tally(value.doubleValue());
        }
        boolean padded = number.exponent().isEmpty() && number.digits().startsWith("0");
        return padded
                ? text.substring(0, text.indexOf(mark))
                : value.toBigIntegerExact().toString();
    }

    private void tally(double value) {
        if (!widerThanSingles && Math.abs(value) >= Floats.Width.SINGLE.wholeLimit()) {
            float single = (float) value;
            if (single == value || Double.parseDouble(Float.toString(single)) == value) {
                fittingSingles.increment();
            } else {
                widerThanSingles = true;
            }
        }
    }
}

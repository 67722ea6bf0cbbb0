package org.larkspur.ingest;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

/**
 * The last four columns of a stored table whose rows name their borrowers. No job sees them. Three hold the {@link BorrowerHash}. In a table
 * from a file, the fourth has the last digits of the identifier, which tell whether the rows are in the order of their borrowers.
 */
public final class BorrowerColumns {
    public static final int COUNT = BorrowerHash.CELLS + 1;

    /** What a draft takes for the column of borrowers. */
    static final String USUAL_NAME = "borrower";

    private static final int DIGITS_MODULUS = 10_000_000;

    private static final List<Column> COLUMNS = IntStream.rangeClosed(1, COUNT)
            .mapToObj(at -> Column.number("(borrower " + at + ")"))
            .toList();

    private BorrowerColumns() {}

    public static boolean areIn(Schema schema) {
        return schema.size() > COUNT
                && schema.columns()
                        .subList(schema.size() - COUNT, schema.size())
                        .equals(COLUMNS);
    }

    public static Schema after(Schema visible) {
        return new Schema(
                Stream.concat(visible.columns().stream(), COLUMNS.stream()).toList());
    }

    /** The columns that a job sees. */
    public static Schema without(Schema stored) {
        return areIn(stored) ? new Schema(stored.columns().subList(0, stored.size() - COUNT)) : stored;
    }

    /** The fields that fill them from one column of a file. */
    static List<FormatReader.Field> fields(String column, BorrowerNames names) {
        return IntStream.range(0, COUNT)
                .mapToObj(at -> new FormatReader.Field(
                        column,
                        Column.Kind.TEXT,
                        Set.of(),
                        Set.of(SchemaFile.ANY),
                        names.decoder(identifier -> at < BorrowerHash.CELLS
                                ? BorrowerHash.of(identifier).cell(at)
                                : lastDigits(identifier))))
                .toList();
    }

    private static int lastDigits(String identifier) {
        return identifier
                .chars()
                .filter(next -> next >= '0' && next <= '9')
                .reduce(0, (number, digit) -> (10 * number + digit - '0') % DIGITS_MODULUS);
    }
}

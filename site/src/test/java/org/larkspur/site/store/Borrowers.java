package org.larkspur.site.store;

import java.io.IOException;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.RowSource;

/** Rows and lists of people who are known by their numbers. */
public final class Borrowers {
    public static final DatasetName BUREAU = new DatasetName("bureau");

    private Borrowers() {}

    /** One column, {@code x}, with a row for each of these people. */
    public static RowSource rows(IntStream people, IntToDoubleFunction ofPerson) {
        int[] all = people.toArray();
        return RowSource.of(BorrowerColumns.after(Schema.numeric(List.of("x"))), sink -> {
            double[] row = new double[1 + BorrowerColumns.COUNT];
            for (int key = 0; key < all.length; key++) {
                row[0] = ofPerson.applyAsDouble(all[key]);
                BorrowerHash.ofKey(all[key]).writeTo(row, 1);
                sink.accept(key, row, 0);
            }
        });
    }

    /** As if that lender had given these borrowers for the partner's {@link #BUREAU}. */
    public static void link(SiteStore partner, String lender, IntStream people) throws IOException {
        link(partner, lender, people, "");
    }

    static void link(SiteStore partner, String lender, IntStream people, String matchedWith, DataVersion... earlier)
            throws IOException {
        int[] all = people.toArray();
        DataVersion version = new DataVersion("v" + all.length);
        partner.linking()
                .link(
                        BUREAU,
                        new People.Lent(
                                new SiteId(lender),
                                new DatasetName("loans"),
                                version,
                                new KeyDigest(0, all.length),
                                matchedWith),
                        RowSource.of(BorrowerHash.CELLS, sink -> {
                            double[] cells = new double[BorrowerHash.CELLS];
                            for (int position = 0; position < all.length; position++) {
                                BorrowerHash.ofKey(all[position]).writeTo(cells, 0);
                                sink.accept(position, cells, 0);
                            }
                        }),
                        new LenderVersions(Stream.concat(Stream.of(earlier), Stream.of(version))
                                .toList()));
    }
}

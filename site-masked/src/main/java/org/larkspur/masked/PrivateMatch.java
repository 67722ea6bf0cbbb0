package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.crypto.Cipher;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.masked.BlindTags.Tag;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.site.store.LinkFolder;
import org.larkspur.site.store.RowFile;
import org.larkspur.site.store.SortedLookup;

/**
 * A lender's side of private matching: it finds which of its borrowers the partner knows, and shows the partner none of the others.
 *
 * @param pseudonyms under a key that only the lender has. The partner draws a stranger's folds from that, so they last
 */
record PrivateMatch(LinkSession partner, LinkFolder folder, CpuThrottle throttle, Cipher pseudonyms) {
    /** Of the steps from one row to the next, by so much may those up outnumber those down, besides chance. */
    private static final double MOST_TREND = 0.2;

    /**
     * The partner learns where the misses lie among the people whom it knows, so their neighbours must not give them away.
     *
     * @param borrowers in the order of the rows
     */
    static void requireNoOrder(RowSource borrowers) throws IOException {
        double[] last = {Double.NaN};
        long[] steps = new long[2];
        borrowers.sendTo((_, cells, from) -> {
            double digits = cells[from + BorrowerHash.CELLS];
            steps[0] += digits > last[0] ? 1 : 0;
            steps[1] += digits < last[0] ? 1 : 0;
            last[0] = digits;
        });
        double all = (double) (steps[0] + steps[1]);
        if (Math.abs(steps[0] - steps[1]) > MOST_TREND * all + 3 * Math.sqrt(all)) {
            throw new ImportException(
                    "the order of its keys follows that of its borrowers, so a private match would not hide whom the partner lacks. Name a column under \"borrower\" and number the rows otherwise, or share the borrowers with \"open\"");
        }
    }

    /**
     * @param files belongs to the partner's secret
     * @param version names these borrowers
     * @return the same rows, with a pseudonym for each whom the partner lacks
     */
    RowSource knownAmong(RowSource borrowers, Path files, String version) throws IOException {
        BlindTags.Blind blind = BlindTags.Blind.fresh();
        RowFile byBorrower = new RowFile(files.resolve(version + ".by-borrower"), BorrowerHash.CELLS + 1)
                .filledFrom(folder.byBorrower(borrowers)::sendTo);
        RowFile own = TagFile.update(files, version, byBorrower.rows(), people -> tagsOf(people, blind));
        partner.endItems();
        RowFile theirs = hearTags(files.resolve("partner.tags"));
        RowSource byTag = folder.sorted(RowSource.of(BorrowerHash.CELLS + 2, sink -> tag(byBorrower, own, sink)));
        return folder.sorted(RowSource.of(BorrowerHash.CELLS, sink -> match(byTag, theirs, sink)));
    }

    private List<Tag> tagsOf(List<BorrowerHash> people, BlindTags.Blind blind) throws IOException {
        List<byte[]> blinded =
                BlindTags.each(people, person -> BlindTags.times(blind.on(), BlindTags.pointOf(person)), throttle);
        partner.sendItems("blinded points", BlindTags.itemsOf(blinded), BlindTags.POINT_BYTES);
        List<byte[]> products = BlindTags.pointsIn(partner.hearItems(BlindTags.POINT_BYTES));
        if (products.size() != people.size()) {
            throw new IOException(partner.peer() + " did not answer each point");
        }
        return BlindTags.each(products, product -> BlindTags.tagOf(BlindTags.times(blind.off(), product)), throttle);
    }

    private RowFile hearTags(Path path) throws IOException {
        Files.deleteIfExists(path);
        double[] low = new double[1];
        return new RowFile(path, low.length).filledFrom(sink -> {
            long last = Long.MIN_VALUE;
            for (ByteBuffer tags = partner.hearItems(BlindTags.TAG_BYTES);
                    tags.hasRemaining();
                    tags = partner.hearItems(BlindTags.TAG_BYTES)) {
                while (tags.hasRemaining()) {
                    long high = tags.getLong();
                    if (high < last) {
                        throw new IOException(partner.peer() + " sent its tags out of order");
                    }
                    last = high;
                    low[0] = tags.getInt();
                    sink.accept(high, low, 0);
                }
            }
        });
    }

    /** Gives each row the start of its tag for a key. Its cells are its borrower, its position and the rest of the tag. */
    private static void tag(RowFile byBorrower, RowFile tags, RowSource.Sink sink) throws IOException {
        double[] row = new double[BorrowerHash.CELLS + 2];
        try (SortedLookup known = new SortedLookup(tags)) {
            byBorrower.rows().sendTo((_, cells, from) -> {
                Tag tag = TagFile.find(known, BorrowerHash.in(cells, from)).orElseThrow();
                System.arraycopy(cells, from, row, 0, BorrowerHash.CELLS + 1);
                row[BorrowerHash.CELLS + 1] = tag.low();
                sink.accept(tag.high(), row, 0);
            });
        }
    }

    private void match(RowSource byTag, RowFile theirs, RowSource.Sink sink) throws IOException {
        double[] row = new double[BorrowerHash.CELLS];
        try (SortedLookup known = new SortedLookup(theirs)) {
            byTag.sendTo((high, cells, from) -> {
                boolean found = known.find(high, rest -> rest[0] == cells[from + BorrowerHash.CELLS + 1])
                        .isPresent();
                BorrowerHash borrower = BorrowerHash.in(cells, from);
                (found ? borrower : borrower.under(pseudonyms)).writeTo(row, 0);
                sink.accept((long) cells[from + BorrowerHash.CELLS], row, 0);
            });
        }
    }
}

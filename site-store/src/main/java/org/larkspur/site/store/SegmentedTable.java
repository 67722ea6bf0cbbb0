package org.larkspur.site.store;

import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;

/** A table's segments with their mapped files, and what follows from their footers for the whole. */
record SegmentedTable(SegmentList list, List<TableFile> files) {
    Schema schema() {
        return files.getFirst().footer().schema();
    }

    boolean hasKeys() {
        return files.getFirst().footer().hasKeys();
    }

    long rows() {
        return list.rows();
    }

    /** {@link KeyDigest#AMBIGUOUS} if two rows have the same key. */
    KeyDigest keys() {
        List<Segment> segments = list.segments();
        KeyDigest sum = KeyDigest.EMPTY;
        for (int i = 0; i < files.size(); i++) {
            KeyDigest part = files.get(i).footer().keys();
            if (part.equals(KeyDigest.AMBIGUOUS)
                    || (i > 0
                            && segments.get(i - 1).lastKey() == segments.get(i).firstKey())) {
                return KeyDigest.AMBIGUOUS;
            }
            sum = sum.plus(part);
        }
        return sum;
    }

    boolean hasDuplicateKey() {
        return keys().equals(KeyDigest.AMBIGUOUS);
    }

    /** Whether its first rows are all of the other's. Blocks with the same checksums are not read. */
    boolean beginsWith(SegmentedTable other) throws IOException {
        int last = other.files.size() - 1;
        return files.size() > last
                && schema().equals(other.schema())
                && files.subList(0, last).equals(other.files.subList(0, last))
                && (files.get(last) == other.files.get(last) || begins(files.get(last), other.files.get(last)));
    }

    private static boolean begins(TableFile longer, TableFile shorter) throws IOException {
        long alike = (long) Table.BLOCK_ROWS
                * longer.footer().blocks().firstInCommonWith(shorter.footer().blocks());
        return new StoredRows(List.of(longer)).beginsWith(new StoredRows(List.of(shorter)), alike);
    }

    ColumnStatistics statistics(int column) {
        ColumnTally tally = new ColumnTally();
        files.forEach(file ->
                tally.add(file.footer().statistics().get(column), file.footer().rows()));
        return tally.statistics();
    }

    Holding holding(SiteId site, DatasetName dataset, Map<String, String> currencies) {
        BigInteger keySum = list.segments().stream().map(Segment::keySum).reduce(BigInteger.ZERO, BigInteger::add);
        long meanKey =
                Holding.meanKeyOf(keySum, rows(), list.segments().getFirst().firstKey());
        return new Holding(
                site,
                dataset,
                schema(),
                rows(),
                hasKeys() ? (double) meanKey : Double.NaN,
                hasKeys() ? Holding.restOf(meanKey) : 0,
                keys(),
                currencies);
    }
}

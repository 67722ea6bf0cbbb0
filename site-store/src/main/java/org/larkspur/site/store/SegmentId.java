package org.larkspur.site.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

/** A SHA-256 of a segment's columns, keys and cells. It would let one test guesses, so it stays at the site. */
public record SegmentId(String hex) {
    /** A digest that has taken in the columns' names, kinds and levels, and awaits the rows. */
    public static MessageDigest digestFor(Schema schema) {
        Lineage.Builder names = Lineage.of("columns");
        for (Column column : schema.columns()) {
            names.add(column.name());
            if (column.kind() != Column.Kind.NUMBER) {
                names.add(column.kind().name()).add(column.levels().size());
                column.levels().forEach(names::add);
            }
        }
        MessageDigest digest = Sha256.begin();
        digest.update(names.build().toString().getBytes(US_ASCII));
        return digest;
    }
}

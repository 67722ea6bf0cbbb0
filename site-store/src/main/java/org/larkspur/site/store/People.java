package org.larkspur.site.store;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Optional;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.ImportException;

/**
 * What a publication records of the people behind one table's rows.
 *
 * @param rowsPerPerson the most rows that one person has in it
 * @param link empty for a table that the owner has delivered
 */
public record People(int rowsPerPerson, Optional<Link> link) {
    public static final People UNCOUNTED = new People(1, Optional.empty());

    /** The threshold grows with a person's rows, and the gate's memory with the threshold. */
    private static final int MOST_ROWS = 128;

    /**
     * What a lender has said of its rows.
     *
     * @param follows the lender's dataset
     * @param matchedWith names the partner's people at the time of a private match. Empty if the lender named every borrower
     * @param table see {@link LenderVersions#tables}
     */
    public record Lent(
            SiteId lender, DatasetName follows, DataVersion version, KeyDigest keys, String matchedWith, String table) {
        public Lent(SiteId lender, DatasetName follows, DataVersion version, KeyDigest keys, String matchedWith) {
            this(lender, follows, version, keys, matchedWith, "");
        }

        /** The same rows, as those of that version. */
        Lent in(DataVersion served, LenderVersions versions) {
            return new Lent(lender, follows, served, keys, matchedWith, versions.tableOf(served, follows));
        }
    }

    /**
     * Of the two tables that a partner keeps for one lender: see {@link LinkedRange}.
     *
     * @param isList whether this is the list of the range's people, and not its rows
     * @param isStale whether the partner has had other people since the private match, or the lender has erased a borrower. No job
     *     sees the range then. It stays only so that the next can be compared with it
     * @param rowsPerPersonInAll the most rows that one person has in all the dataset's ranges together
     * @param slot see {@link RangeSlots}
     */
    public record Link(
            DatasetName dataset, Lent lent, boolean isList, boolean isStale, int rowsPerPersonInAll, int slot) {
        SiteId lender() {
            return lent.lender;
        }

        /** Part of a version's name, so it must never change. */
        String text() {
            return "(%s %s %s %s %s %s %s)"
                    .formatted(
                            lent.lender,
                            lent.follows,
                            lent.version,
                            lent.keys.high(),
                            lent.keys.low(),
                            lent.matchedWith,
                            isStale);
        }
    }

    /** Jackson leaves out a value that this equals. */
    static final class Uncounted {
        @Override
        public boolean equals(Object value) {
            return UNCOUNTED.equals(value);
        }

        @Override
        public int hashCode() {
            return UNCOUNTED.hashCode();
        }
    }

    /** @throws ImportException if one person has more rows than the gate can allow for */
    static int rowsPerPerson(long most, DatasetName dataset) throws ImportException {
        if (most > MOST_ROWS) {
            throw new ImportException(
                    "one borrower has %d rows of dataset '%s', and the most is %d. If that stands for unknown people, give each an identifier of its own. Otherwise sum the rows of each loan first"
                            .formatted(most, dataset, MOST_ROWS));
        }
        return (int) Math.max(1, most);
    }

    People withRowsInAll(int rows) {
        return new People(
                rowsPerPerson,
                link.map(own -> new Link(own.dataset, own.lent, own.isList, own.isStale, rows, own.slot)));
    }

    People stale() {
        return new People(
                rowsPerPerson,
                link.map(own -> new Link(own.dataset, own.lent, own.isList, true, own.rowsPerPersonInAll, own.slot)));
    }

    People with(Lent lent) {
        return new People(
                rowsPerPerson,
                link.map(
                        own -> new Link(own.dataset, lent, own.isList, own.isStale, own.rowsPerPersonInAll, own.slot)));
    }

    People inSlot(int slot) {
        return new People(
                rowsPerPerson,
                link.map(
                        own -> new Link(own.dataset, own.lent, own.isList, own.isStale, own.rowsPerPersonInAll, slot)));
    }

    /** Whether this is a range of that dataset, or a range's list. */
    boolean isRangeOf(DatasetName dataset) {
        return link.filter(own -> own.dataset.equals(dataset)).isPresent();
    }

    boolean isList() {
        return link.filter(Link::isList).isPresent();
    }

    boolean isStale() {
        return link.filter(Link::isStale).isPresent();
    }

    static People read(JsonNode json) {
        int rows = json.path("rows_per_person").asInt(1);
        if (!json.has("lender")) {
            return new People(rows, Optional.empty());
        }
        Lent lent = new Lent(
                new SiteId(json.required("lender").asText()),
                new DatasetName(json.required("follows").asText()),
                new DataVersion(json.required("version").asText()),
                new KeyDigest(
                        json.required("keys_high").asLong(),
                        json.required("keys_low").asLong()),
                json.required("matched_with").asText(),
                json.path("table").asText());
        return new People(
                rows,
                Optional.of(new Link(
                        new DatasetName(json.required("dataset").asText()),
                        lent,
                        json.required("is_list").asBoolean(),
                        json.required("is_stale").asBoolean(),
                        json.required("rows_per_person_in_all").asInt(),
                        json.path("slot").asInt())));
    }

    @JsonValue
    ObjectNode json() {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("rows_per_person", rowsPerPerson);
        return link.map(own -> json.put("dataset", own.dataset.name())
                        .put("lender", own.lent.lender.name())
                        .put("follows", own.lent.follows.name())
                        .put("version", own.lent.version.name())
                        .put("keys_high", own.lent.keys.high())
                        .put("keys_low", own.lent.keys.low())
                        .put("matched_with", own.lent.matchedWith)
                        .put("table", own.lent.table)
                        .put("is_list", own.isList)
                        .put("is_stale", own.isStale)
                        .put("rows_per_person_in_all", own.rowsPerPersonInAll)
                        .put("slot", own.slot))
                .orElse(json);
    }
}

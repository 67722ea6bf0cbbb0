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
     * Of the two tables that a partner keeps for one lender: see {@link LinkedRange}.
     *
     * @param isList whether this is the list of the range's people, and not its rows
     * @param follows the lender's dataset
     * @param version the lender's
     * @param keys those of the lender's rows
     * @param matchedWith names the partner's people at the time of a private match. Empty if the lender named every borrower
     * @param rowsPerPersonInAll the most rows that one person has in all the dataset's ranges together
     */
    public record Link(
            DatasetName dataset,
            SiteId lender,
            boolean isList,
            DatasetName follows,
            DataVersion version,
            KeyDigest keys,
            String matchedWith,
            int rowsPerPersonInAll) {
        /** Part of a version's name, so it must never change. */
        @Override
        public String toString() {
            return "(%s %s %s %d %d %s)".formatted(lender, follows, version, keys.high(), keys.low(), matchedWith);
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
                link.map(own -> new Link(
                        own.dataset,
                        own.lender,
                        own.isList,
                        own.follows,
                        own.version,
                        own.keys,
                        own.matchedWith,
                        rows)));
    }

    boolean isList() {
        return link.filter(Link::isList).isPresent();
    }

    static People read(JsonNode json) {
        return new People(
                json.path("rows_per_person").asInt(1),
                Optional.of(json)
                        .filter(_ -> json.has("lender"))
                        .map(_ -> new Link(
                                new DatasetName(json.required("dataset").asText()),
                                new SiteId(json.required("lender").asText()),
                                json.required("is_list").asBoolean(),
                                new DatasetName(json.required("follows").asText()),
                                new DataVersion(json.required("version").asText()),
                                new KeyDigest(
                                        json.required("keys_high").asLong(),
                                        json.required("keys_low").asLong()),
                                json.required("matched_with").asText(),
                                json.required("rows_per_person_in_all").asInt())));
    }

    @JsonValue
    ObjectNode json() {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("rows_per_person", rowsPerPerson);
        return link.map(own -> json.put("dataset", own.dataset.name())
                        .put("lender", own.lender.name())
                        .put("is_list", own.isList)
                        .put("follows", own.follows.name())
                        .put("version", own.version.name())
                        .put("keys_high", own.keys.high())
                        .put("keys_low", own.keys.low())
                        .put("matched_with", own.matchedWith)
                        .put("rows_per_person_in_all", own.rowsPerPersonInAll))
                .orElse(json);
    }
}

package org.larkspur.site.store;

import java.util.List;
import org.larkspur.algebra.id.DataVersion;

/**
 * The versions of one lender for which a partner needs a range.
 *
 * @param served oldest first. The last is the current one, and each other answers some view
 */
public record LenderVersions(List<DataVersion> served) {
    public LenderVersions {
        served = List.copyOf(served);
    }

    public static LenderVersions only(DataVersion version) {
        return new LenderVersions(List.of(version));
    }

    public DataVersion current() {
        return served.getLast();
    }
}

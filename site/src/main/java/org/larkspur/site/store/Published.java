package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/** @param summary for the owner: a line for each dataset, with its rows before and after, and the files that were not read */
public record Published(DataVersion version, String summary) {
    /** @param read how many rows the folder has for each of its datasets */
    static Published of(
            DataVersion version,
            List<DatasetChange> changes,
            Map<DatasetName, Long> read,
            List<String> strays,
            boolean appended) {
        List<String> lines = new ArrayList<>();
        for (DatasetChange change : changes) {
            String line = "%s: %s (%s)"
                    .formatted(outcomeOf(change, read.keySet(), appended), change.dataset(), change.counts());
            lines.add(
                    read.containsKey(change.dataset())
                            ? line + String.format(Locale.ROOT, ", %,d rows read", read.get(change.dataset()))
                            : line);
            change.lostColumns().forEach(loss -> lines.add("  Warning: " + loss));
        }
        if (!strays.isEmpty()) {
            lines.add("Not read: " + String.join(", ", strays));
        }
        return new Published(version, String.join("\n", lines));
    }

    private static String outcomeOf(DatasetChange change, Set<DatasetName> delivered, boolean appended) {
        if (!delivered.contains(change.dataset())) {
            return "Not in the folder, and served as before";
        } else if (change.before().isEmpty()) {
            return "Added";
        } else if (appended) {
            return change.keepsItsTable() ? "Not appended, since it has these very rows already" : "Appended to";
        }
        return change.keepsItsTable() ? "The same rows as before" : "Replaced";
    }
}

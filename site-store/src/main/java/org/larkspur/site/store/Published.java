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
    private static final String WAITS = "These rows are stored, and wait for further changes before they are served.";

    /** If so, the version is the one that served before. */
    public boolean waits() {
        return summary.lines().anyMatch(WAITS::equals);
    }

    /**
     * @param served the current version afterwards
     * @param read how many rows the folder has for each of its datasets
     */
    static Published of(
            Publisher.Ready ready,
            DataVersion served,
            List<ViewState> views,
            Map<DatasetName, Long> read,
            List<String> strays,
            PublishRequest request) {
        List<String> lines = new ArrayList<>();
        for (DatasetChange change : ready.changes()) {
            StringBuilder line = new StringBuilder("%s: %s (%s)"
                    .formatted(outcomeOf(change, read.keySet(), request), change.dataset(), change.counts()));
            if (read.containsKey(change.dataset())) {
                line.append(String.format(Locale.ROOT, ", %,d rows read", read.get(change.dataset())));
            }
            ready.publication()
                    .part(change.dataset())
                    .flatMap(Publication.Part::date)
                    .ifPresent(day -> line.append(", as of " + day));
            lines.add(line.toString());
            change.lostColumns().forEach(loss -> lines.add("  Warning: " + loss));
        }
        if (!strays.isEmpty()) {
            lines.add("Not read: " + String.join(", ", strays));
        }
        ready.lack().filter(_ -> !ready.erasure().isAny()).ifPresent(_ -> lines.add(WAITS));
        views.forEach(view -> lines.add(view.line()));
        return new Published(served, String.join("\n", lines));
    }

    private static String outcomeOf(DatasetChange change, Set<DatasetName> delivered, PublishRequest request) {
        if (request.folder().isEmpty()) {
            return "Dated";
        } else if (!delivered.contains(change.dataset())) {
            return "Not in the folder, and served as before";
        } else if (change.before().isEmpty()) {
            return "Added";
        } else if (request.mode() == PublishRequest.Mode.APPEND) {
            return change.keepsItsTable() ? "Not appended, since it has these very rows already" : "Appended to";
        }
        return change.keepsItsTable() ? "The same rows as before" : "Replaced";
    }
}

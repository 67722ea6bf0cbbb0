package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Publication.Part;

/** @param summary for the owner: a line for each thing that can become of a dataset or a file, with their names */
public record Published(DataVersion version, String summary) {
    static Published of(Publication last, Publication next, Set<DatasetName> delivered, List<String> strays) {
        Map<String, List<String>> outcomes = new LinkedHashMap<>();
        for (Part part : next.parts()) {
            Optional<TableId> before = last.part(part.dataset()).map(Part::table);
            String outcome;
            if (!delivered.contains(part.dataset())) {
                outcome = "Not in the folder, and served as before";
            } else if (before.isEmpty()) {
                outcome = "Added";
            } else {
                outcome = before.get().equals(part.table()) ? "The same rows as before" : "Replaced";
            }
            outcomes.computeIfAbsent(outcome, _ -> new ArrayList<>())
                    .add(part.dataset().name());
        }
        if (!strays.isEmpty()) {
            outcomes.put("Not read", strays);
        }
        return new Published(
                next.version(),
                outcomes.entrySet().stream()
                        .map(outcome -> outcome.getKey() + ": " + String.join(", ", outcome.getValue()))
                        .collect(Collectors.joining("\n")));
    }
}

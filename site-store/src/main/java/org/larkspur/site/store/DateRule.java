package org.larkspur.site.store;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;

/**
 * Gives each delivered dataset the date that its owner has stated. A date is no part of a version's name, so a site that has lost a
 * publication catches up without knowing it.
 */
record DateRule(PublishRequest request, Publication last) {
    /** @throws ImportException if a dataset would go back to an earlier day */
    List<Part> dated(List<Part> delivered) throws ImportException {
        List<Part> parts = new ArrayList<>();
        for (Part part : delivered) {
            Optional<Part> before = last.part(part.dataset());
            requireNoEarlier(part, before.flatMap(Part::date));
            parts.add(part.dated(request.asOf()
                    .or(() -> before.filter(old -> stillHolds(old, part)).flatMap(Part::date))));
        }
        return parts;
    }

    /** Other rows under the old date would be a wrong label. */
    private boolean stillHolds(Part old, Part part) {
        return old.table().equals(part.table()) || request.mode() == PublishRequest.Mode.ERASE;
    }

    private void requireNoEarlier(Part part, Optional<LocalDate> before) throws ImportException {
        if (request.folder().isPresent()
                && before.isPresent()
                && request.asOf().filter(before.get()::isAfter).isPresent()) {
            throw new ImportException(
                    "dataset '%s' is already as of %s, and %s is earlier. Check that this is the latest export. If the later date was a mistake, correct it by publishing with %s and no folder"
                            .formatted(
                                    part.dataset(), before.get(), request.asOf().get(), PublishRequest.AS_OF_FLAG));
        }
    }
}

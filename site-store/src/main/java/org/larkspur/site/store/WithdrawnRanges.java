package org.larkspur.site.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.store.Covers.Cover;
import org.larkspur.site.store.Publication.Part;

/**
 * What a partner remembers, on both disks, of a range that it has deleted: the name of its table and the positions of its batches.
 * If the lender opts in again, answers on the two ranges could be subtracted, and no rows are left to compare. So under approvals only
 * the very same range is served at once. Any other is closed until it gains enough people, as after an erasure.
 */
record WithdrawnRanges(StoreSettings settings) {
    /** Before the range is deleted. */
    void note(Part range) throws IOException {
        People.Link link = range.people().link().orElseThrow();
        String text = range.isClosed() ? "" : nameOf(range) + range.history();
        for (Path file : filesOf(link.dataset(), link.lender())) {
            Durable.createFolder(file.getParent());
            Durable.write(file, text.getBytes(ISO_8859_1));
        }
    }

    boolean has(DatasetName dataset, SiteId lender) {
        return filesOf(dataset, lender).stream().anyMatch(Files::exists);
    }

    /** A range that has no earlier one to be compared with, with its history. */
    Part recorded(Part range) throws IOException {
        People.Link link = range.people().link().orElseThrow();
        if (!has(link.dataset(), link.lender())) {
            return range.with(RowHistory.FIRST);
        }
        List<String> notes = new ArrayList<>();
        for (Path file : filesOf(link.dataset(), link.lender())) {
            notes.add(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
        }
        if (notes.getFirst().equals(notes.getLast()) && notes.getFirst().startsWith(nameOf(range))) {
            return range.with(notes.getFirst().substring(nameOf(range).length()), Covers.NONE);
        }
        Cover closed = new Cover(
                RowHistory.ofRewrite(List.of()).text(), Map.of(), "it differs from a range that was withdrawn");
        return range.withCovers("", Map.of(Changes.WHOLE, closed));
    }

    private static String nameOf(Part range) {
        return range.table().hex() + "\n";
    }

    private List<Path> filesOf(DatasetName dataset, SiteId lender) {
        return Stream.of(settings.folder(), settings.archiveFolder())
                .map(folder ->
                        folder.resolve("withdrawn").resolve(lender.name()).resolve(dataset.name()))
                .toList();
    }
}

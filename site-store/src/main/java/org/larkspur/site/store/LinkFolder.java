package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SortedRows;
import org.larkspur.site.store.Publication.Part;

/** The files with which links are made, among the {@link DerivedFiles}. */
public final class LinkFolder {
    /** A sort holds up to two and a half times as much. */
    private static final int SORT_BYTES = 4 << 20;

    private static final String SORTED = ".by-borrower";
    private static final String LATEST_TAGS = "latest.tags";

    private final Supplier<Path> derived;
    private final TableDirectory directory;
    private final Secret siteSecret;

    LinkFolder(StoreSettings settings, TableDirectory directory, Supplier<Path> derived) {
        this.derived = derived;
        this.directory = directory;
        this.siteSecret = settings.siteSecret();
    }

    /** At a lender. */
    public Path lentTo(SiteId partner, DatasetName own) {
        return tagsOf(own).resolve("lent-to").resolve(partner.name());
    }

    /** At a partner. */
    public Path lentBy(SiteId lender, DataVersion version, DatasetName dataset) {
        return listsOf(lender, version).resolve(dataset.name());
    }

    private Path listsOf(SiteId lender, DataVersion version) {
        return listsOf(lender).resolve(Long.toString(version.erasures()));
    }

    private Path listsOf(SiteId lender) {
        return folder().resolve("lent-by").resolve(lender.name());
    }

    /** Deletes what the lender had begun to send before its last erasure or, without a version, all that it has sent. */
    void dropListsOf(SiteId lender, Optional<DataVersion> current) throws IOException {
        OrphanedFiles.delete(
                listsOf(lender),
                current.map(own -> Set.of(listsOf(lender, own))).orElse(Set.of()));
    }

    /** At a partner. */
    public Path ownTags(DatasetName dataset) {
        return tagsOf(dataset).resolve("own");
    }

    private Path tagsOf(DatasetName dataset) {
        return folder().resolve("tags").resolve(dataset.name());
    }

    /** Each row has a borrower, the two halves of its tag's first eight bytes, and the rest. They are in the order of the borrowers. */
    public static RowFile latestTagsIn(Path folder) {
        return new RowFile(folder.resolve(LATEST_TAGS), BorrowerHash.CELLS + 3);
    }

    /** Gives another folder the tags of the people whom the dataset still has, since each takes curve arithmetic to make again. */
    void copyTags(Part source, LinkFolder target) throws IOException {
        Path tags = tagsOf(source.dataset());
        if (Files.notExists(tags)) {
            return;
        }
        List<Path> found;
        try (Stream<Path> all = Files.walk(tags)) {
            found = all.filter(file -> file.endsWith(LATEST_TAGS)).toList();
        }
        for (Path file : found) {
            RowSource people = byBorrower(StoredBorrowers.of(directory.table(source.table()), source.dataset()));
            RowFile copy = latestTagsIn(target.tagsOf(source.dataset()).resolve(tags.relativize(file.getParent())));
            Files.deleteIfExists(copy.path());
            List<BorrowerHash> alike = new ArrayList<>();
            try (SortedLookup known = new SortedLookup(latestTagsIn(file.getParent()))) {
                copy.filledFrom(sink -> people.sendTo((high, cells, from) -> {
                    BorrowerHash person = BorrowerHash.in(cells, from);
                    alike.removeIf(other -> other.high() != high);
                    if (!alike.contains(person)) {
                        alike.add(person);
                        Optional<double[]> row =
                                known.find(high, own -> BorrowerHash.in(own, 0).equals(person));
                        if (row.isPresent()) {
                            sink.accept(high, row.get(), 0);
                        }
                    }
                }));
            }
        }
    }

    private Path folder() {
        return derived.get().resolve("links");
    }

    /** The same rows in the order of their keys. It takes the same memory however many they are. */
    public RowSource sorted(RowSource rows) throws IOException {
        return new SortedRows(rows, Files.createDirectories(folder()).resolve(UUID.randomUUID() + ".runs"), SORT_BYTES);
    }

    /**
     * @param borrowers with their positions for keys
     * @return each one's cells and then its position, with the high half of the borrower for a key, in that order
     */
    public RowSource byBorrower(RowSource borrowers) throws IOException {
        double[] row = new double[BorrowerHash.CELLS + 1];
        return sorted(RowSource.of(
                row.length,
                sink -> borrowers.sendTo((position, cells, from) -> {
                    System.arraycopy(cells, from, row, 0, BorrowerHash.CELLS);
                    row[BorrowerHash.CELLS] = (double) position;
                    sink.accept(BorrowerHash.in(row, 0).high(), row, 0);
                })));
    }

    /**
     * A partner's rows as their borrowers and then their other cells, in the order of the borrowers. They are sorted once for all lenders.
     *
     * @throws ImportException if a borrower has two
     */
    synchronized RowFile byBorrower(Part source) throws IOException {
        SegmentedTable table = directory.table(source.table());
        int width = BorrowerColumns.without(table.schema()).size();
        double[] row = new double[BorrowerHash.CELLS + width];
        RowSource rows = RowSource.of(
                row.length,
                sink -> new StoredRows(table.files()).sendTo((key, cells, from) -> {
                    BorrowerHash borrower = width < table.schema().size()
                            ? BorrowerHash.in(cells, from + width)
                            : BorrowerHash.ofKey(key);
                    borrower.writeTo(row, 0);
                    System.arraycopy(cells, from, row, BorrowerHash.CELLS, width);
                    sink.accept(borrower.high(), row, 0);
                }));
        StoredBorrowers.require(table, source.dataset());
        List<BorrowerHash> alike = new ArrayList<>();
        return new RowFile(folder().resolve(source.table().hex() + SORTED), row.length)
                .filledFrom(sink -> sorted(rows).sendTo((high, cells, from) -> {
                    BorrowerHash next = BorrowerHash.in(cells, from);
                    alike.removeIf(other -> other.high() != high);
                    if (alike.contains(next)) {
                        throw new ImportException(
                                "dataset '%s' has two rows of one borrower, so it cannot be linked. Publish all its rows at once, and the site names the line"
                                        .formatted(source.dataset()));
                    }
                    alike.add(next);
                    sink.accept(high, cells, from);
                }));
    }

    /** Names the set of a partner's people, whatever their cells are. Without the site's secret it tells nothing of them. */
    String peopleOf(Part source) throws IOException {
        KeyDigest[] sum = {KeyDigest.EMPTY};
        StoredBorrowers.of(directory.table(source.table()), source.dataset()).sendTo((_, cells, from) -> {
            BorrowerHash borrower = BorrowerHash.in(cells, from);
            sum[0] = sum[0].plus(new KeyDigest(borrower.high(), borrower.low()));
        });
        return HexFormat.of().formatHex(siteSecret.derive("people " + sum[0].high() + " " + sum[0].low()), 0, 16);
    }

    /** Deletes the sorted copies of tables that the site no longer has for its current ones. */
    synchronized void keepCopiesOf(List<Part> current) throws IOException {
        if (Files.isDirectory(folder())) {
            List<String> wanted =
                    current.stream().map(part -> part.table().hex() + SORTED).toList();
            try (Stream<Path> files = Files.list(folder())) {
                for (Path file : files.toList()) {
                    String name = file.getFileName().toString();
                    if (name.endsWith(SORTED) && !wanted.contains(name)) {
                        Files.delete(file);
                    }
                }
            }
        }
    }
}

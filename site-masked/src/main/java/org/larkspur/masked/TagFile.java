package org.larkspur.masked;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.RowSource;
import org.larkspur.masked.BlindTags.Tag;
import org.larkspur.site.store.LinkFolder;
import org.larkspur.site.store.RowFile;
import org.larkspur.site.store.SortedLookup;

/**
 * The tags of a site's people under one partner's secret, in the order of their borrowers. A tag takes curve arithmetic, so each is made
 * once: an update takes those that the last file has, and forgets the people who are gone. One that was interrupted goes on where it was.
 */
final class TagFile {
    /** For one round trip between the sites. */
    private static final int MOST_UNTAGGED = 1 << 13;

    private static final int MOST_WAITING = 1 << 15;

    interface Tagger {
        List<Tag> tagsOf(List<BorrowerHash> people) throws IOException;
    }

    private record Entry(BorrowerHash borrower, Optional<Tag> tag) {}

    private final RowFile.Writer next;
    private final double[] row;
    private final Tagger tagger;
    private final List<Entry> waiting = new ArrayList<>();
    private final List<BorrowerHash> untagged = new ArrayList<>();

    private TagFile(RowFile.Writer next, int width, Tagger tagger) {
        this.row = new double[width];
        this.next = next;
        this.tagger = tagger;
    }

    /**
     * @param folder belongs to one secret
     * @param name of this set of people
     * @param people in the order of their borrowers, where one may have several rows
     */
    static RowFile update(Path folder, String name, RowSource people, Tagger tagger) throws IOException {
        RowFile latest = LinkFolder.latestTagsIn(folder);
        if (Files.notExists(latest.path())) {
            latest.filledFrom(_ -> {});
        }
        RowFile draft = new RowFile(folder.resolve(name + ".tags"), latest.width());
        try (SortedLookup known = new SortedLookup(latest);
                RowFile.Writer next = draft.resume()) {
            if (!next.isFinished()) {
                new TagFile(next, latest.width(), tagger).write(people, known);
            }
        }
        Files.move(draft.path(), latest.path(), StandardCopyOption.ATOMIC_MOVE);
        return latest;
    }

    static Tag tagIn(double[] row) {
        long high = (long) row[BorrowerHash.CELLS] << Integer.SIZE
                | Integer.toUnsignedLong((int) row[BorrowerHash.CELLS + 1]);
        return new Tag(high, (int) row[BorrowerHash.CELLS + 2]);
    }

    static Optional<Tag> find(SortedLookup file, BorrowerHash borrower) throws IOException {
        return file.find(borrower.high(), row -> BorrowerHash.in(row, 0).equals(borrower))
                .map(TagFile::tagIn);
    }

    private void write(RowSource people, SortedLookup known) throws IOException {
        long[] done = {next.rows()};
        List<BorrowerHash> alike = new ArrayList<>();
        people.sendTo((high, cells, from) -> {
            BorrowerHash borrower = BorrowerHash.in(cells, from);
            alike.removeIf(other -> other.high() != high);
            if (!alike.contains(borrower)) {
                alike.add(borrower);
                if (done[0]-- <= 0) {
                    add(new Entry(borrower, find(known, borrower)));
                }
            }
        });
        flush();
        next.finish();
    }

    private void add(Entry entry) throws IOException {
        waiting.add(entry);
        if (entry.tag.isEmpty()) {
            untagged.add(entry.borrower);
        }
        if (untagged.size() == MOST_UNTAGGED || waiting.size() == MOST_WAITING) {
            flush();
        }
    }

    private void flush() throws IOException {
        Iterator<Tag> fresh = (untagged.isEmpty() ? List.<Tag>of() : tagger.tagsOf(untagged)).iterator();
        for (Entry entry : waiting) {
            Tag tag = entry.tag.orElseGet(fresh::next);
            entry.borrower.writeTo(row, 0);
            row[BorrowerHash.CELLS] = (int) (tag.high() >> Integer.SIZE);
            row[BorrowerHash.CELLS + 1] = (int) tag.high();
            row[BorrowerHash.CELLS + 2] = tag.low();
            next.accept(entry.borrower.high(), row, 0);
        }
        waiting.clear();
        untagged.clear();
    }
}

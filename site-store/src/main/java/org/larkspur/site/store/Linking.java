package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.crypto.Cipher;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.Rules;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.LinkWire;
import org.larkspur.site.store.Publication.Part;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's part in linking. At a lender it reads out the borrowers. At a partner it publishes each lender's {@link LinkedRange}, and
 * makes the ranges again in the publication that changes their dataset, so that no version serves a range of older rows.
 */
public final class Linking {
    private static final Logger LOG = LoggerFactory.getLogger(Linking.class);

    /** Makes tables for a publication, while no other is under way. */
    interface Tables {
        List<Part> make() throws IOException;
    }

    interface Publish {
        void the(Tables tables, Erasure erasure) throws IOException;
    }

    /** The last column of a linked dataset. */
    public static final Column FOUND = new Column("found", Column.Kind.BOOLEAN, List.of());

    private final Publisher publisher;
    private final StoreSettings settings;
    private final TableDirectory directory;
    private final Versions versions;
    private final Publish publish;
    private final Runnable announce;
    private final LinkFolder folder;
    private final LinkedRange ranges;
    private final LendersTerms terms;
    private final Set<LinkTerms.Failure> failures = ConcurrentHashMap.newKeySet();

    Linking(Publisher publisher, TableImporter importer, Versions versions, Publish publish, Runnable announce) {
        this.publisher = publisher;
        this.settings = publisher.settings();
        this.directory = publisher.directory();
        this.versions = versions;
        this.publish = publish;
        this.announce = announce;
        this.folder = new LinkFolder(settings, directory, () -> new DerivedFiles(settings).of(versions.currentName()));
        this.ranges = new LinkedRange(settings, directory, importer, folder);
        this.terms = publisher.terms();
    }

    public LendersTerms terms() {
        return terms;
    }

    /** What a lender asks of the jobs on its ranges. The site announces whether they need approvals. */
    public void adopt(SiteId lender, LinkWire.Terms asked) throws IOException {
        terms.adopt(lender, asked);
        announce.run();
    }

    public RangeKeepers keepers() {
        return new RangeKeepers(settings);
    }

    /** For what is made from the rows of that version of this site's. */
    public LinkFolder folderOf(DataVersion version) {
        return new LinkFolder(settings, directory, () -> new DerivedFiles(settings).of(version));
    }

    /** Before an erasure is recorded. A tag that is not carried over is only made again. */
    void carryTagsOver(Publication next) {
        try {
            for (Part source : next.ownParts()) {
                folder.copyTags(source, folderOf(next.version()));
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("The next private match begins from nothing: {}", e.toString());
        }
    }

    /** Each row's {@link BorrowerColumns}, with its position for a key. The pin must stay open while they are read. */
    public RowSource borrowersOf(Pin pin, DatasetName dataset) throws ImportException {
        return StoredBorrowers.of(
                directory.table(partOf(pin, dataset).orElseThrow().table()), dataset);
    }

    /** Names the table that its owner has delivered for a dataset, if there is one. The name must stay at the site. */
    public Optional<String> sourceOf(Pin pin, DatasetName dataset) {
        return partOf(pin, dataset).map(part -> part.table().hex());
    }

    /** Names the set of the people of a partner's dataset. */
    public String peopleOf(Pin pin, DatasetName dataset) throws IOException {
        return folder.peopleOf(partOf(pin, dataset).orElseThrow());
    }

    /** 32 bytes that only this site knows, and that last as long as its secret. */
    public byte[] secretFor(String purpose) throws IOException {
        return settings.siteSecret().derive("link " + purpose);
    }

    /** Names, to one partner, the borrowers whom it does not know. */
    public Cipher pseudonymsFor(SiteId partner) throws IOException {
        return settings.siteSecret().blockHash("pseudonyms at " + partner);
    }

    private Optional<Part> partOf(Pin pin, DatasetName dataset) {
        return versions.publications().stream()
                .filter(held -> held.version().equals(pin.snapshot().version().whole()))
                .flatMap(held -> held.ownParts().stream())
                .filter(part -> part.dataset().equals(dataset))
                .findAny();
    }

    /**
     * Publishes a lender's range of one of this site's datasets.
     *
     * @param borrowers the lender's, with their positions for keys
     * @throws ImportException if a rule refuses the range, and then the site serves what it did
     */
    public void link(DatasetName dataset, People.Lent lent, RowSource borrowers, LenderVersions lenders)
            throws IOException {
        Erasure erasure = erasureOf(slotsOf(dataset, lent.lender()), dataset, lent.lender(), lenders);
        publish.the(
                () -> {
                    Publication served = versions.publications().getLast();
                    Part source = served.part(dataset).orElseThrow();
                    if (!lent.matchedWith().isEmpty() && !lent.matchedWith().equals(folder.peopleOf(source))) {
                        throw new IOException("the site has published other people during the private match");
                    }
                    RangeSlots own = slotsOf(dataset, lent.lender());
                    List<Part> made = ranges.make(
                            source, lent.in(lent.version(), lenders), own.slotFor(lent.version(), lenders), borrowers);
                    return judged(served, dataset, own.with(made, lenders).parts(), erasure);
                },
                erasure);
    }

    private static Erasure erasureOf(RangeSlots slots, DatasetName dataset, SiteId lender, LenderVersions lenders) {
        return slots.hasErasedRows(lenders) ? Erasure.ofRanges(dataset, lender) : Erasure.NONE;
    }

    /** What this site's partners need ranges for. Waits for no disk. */
    public LenderVersions toLend() {
        return new LenderVersions(versions.inService().reversed());
    }

    /** The same versions, with names for the tables of the datasets that the partner may know of. They tell nothing of the rows. */
    public LenderVersions withTables(LenderVersions lent, Predicate<DatasetName> isAdmitted) throws IOException {
        Map<String, String> tables = new HashMap<>();
        for (Publication version : versions.publications()) {
            for (Part part : version.ownParts()) {
                if (lent.served().contains(version.version()) && isAdmitted.test(part.dataset())) {
                    tables.put(
                            LenderVersions.keyOf(version.version(), part.dataset()),
                            HexFormat.of()
                                    .formatHex(secretFor("table " + part.table().hex()), 0, 12));
                }
            }
        }
        return new LenderVersions(lent.served(), tables);
    }

    /** The lender's versions for which one of this site's datasets needs a range, in the order in which to link them. */
    public List<DataVersion> lacking(DatasetName dataset, SiteId lender, DatasetName follows, LenderVersions lenders) {
        return slotsOf(dataset, lender).lacking(follows, lenders, new WithdrawnRanges(settings).has(dataset, lender));
    }

    /** Gives up the ranges for versions that the lender has erased, or needs for no view any more. */
    public void follow(SiteId lender, LenderVersions lenders) throws IOException {
        folder.dropListsOf(lender, Optional.of(lenders.current()));
        boolean hasErasedRows = false;
        for (Part source : versions.publications().getLast().ownParts()) {
            DatasetName dataset = source.dataset();
            RangeSlots before = slotsOf(dataset, lender);
            if (!before.following(lenders).equals(before)) {
                Erasure erasure = erasureOf(before, dataset, lender, lenders);
                publish.the(
                        () -> judged(
                                versions.publications().getLast(),
                                dataset,
                                slotsOf(dataset, lender).following(lenders).parts(),
                                erasure),
                        erasure);
            }
            hasErasedRows |= before.hasErasedRows(lenders);
        }
        if (!hasErasedRows) {
            terms.noteHeard(lender);
        }
    }

    /** Erases all that the site has of a lender that no longer shares its borrowers with it. */
    public void deleteRangesOf(SiteId lender) throws IOException {
        terms.drop(lender);
        folder.dropListsOf(lender, Optional.empty());
        for (Part source : versions.publications().getLast().ownParts()) {
            Erasure erasure = Erasure.ofRanges(source.dataset(), lender);
            Optional<Part> latest = slotsOf(source.dataset(), lender).latest();
            if (latest.isPresent()) {
                new WithdrawnRanges(settings).note(latest.get());
                publish.the(
                        () -> versions.publications().getLast().parts().stream()
                                .filter(part -> part.people().isRangeOf(source.dataset()) && !erasure.reaches(part))
                                .toList(),
                        erasure);
            }
        }
        terms.noteHeard(lender);
    }

    private RangeSlots slotsOf(DatasetName dataset, SiteId lender) {
        return RangeSlots.of(versions.publications().getLast(), dataset, lender, terms);
    }

    /** The tables of a publication, with their people counted, and with new ranges for those that are linked. */
    List<Part> completed(List<Part> delivered, Erasure erasure) throws IOException {
        Optional<Publication> served =
                versions.publications().reversed().stream().findFirst();
        List<Part> parts = new ArrayList<>();
        for (Part part : delivered) {
            Optional<Part> before = served.flatMap(last -> last.part(part.dataset()));
            if (before.filter(old -> isOwn(old) != isOwn(part)).isPresent()) {
                throw new ImportException(
                        "the name '%s' is that of a dataset and of a lender's range. Rename the dataset"
                                .formatted(part.dataset()));
            } else if (!isOwn(part)) {
                parts.add(part);
            } else if (before.filter(old -> !erasure.reaches(old)
                            && old.table().equals(part.table())
                            && old.currencies().equals(part.currencies()))
                    .isPresent()) {
                parts.add(part.with(before.get().people()));
            } else {
                parts.add(part.with(new People(rowsPerPerson(part), Optional.empty())));
                forget(failure -> failure.dataset().equals(part.dataset()));
                parts.addAll(served.isPresent() ? rangesFor(part, served.get(), erasure) : List.of());
            }
        }
        return parts;
    }

    private static boolean isOwn(Part part) {
        return part.people().link().isEmpty();
    }

    private int rowsPerPerson(Part part) throws IOException {
        SegmentedTable table = directory.table(part.table());
        if (!BorrowerColumns.areIn(table.schema())) {
            return 1;
        }
        long[] last = {0};
        long[] run = {0};
        long[] most = {0};
        folder.byBorrower(StoredBorrowers.of(table, part.dataset())).sendTo((high, _, _) -> {
            run[0] = high == last[0] ? run[0] + 1 : 1;
            last[0] = high;
            most[0] = Math.max(most[0], run[0]);
        });
        return People.rowsPerPerson(most[0], part.dataset());
    }

    /** A private match knows nothing of the people who came after it, so its range must then wait for the next. */
    private List<Part> rangesFor(Part source, Publication served, Erasure erasure) throws IOException {
        List<Part> old = LinkedRange.allOf(served, source.dataset());
        if (old.isEmpty()) {
            return old;
        }
        String people = folder.peopleOf(source);
        List<Part> fresh = new ArrayList<>();
        for (Part range : old) {
            People.Link link = range.people().link().orElseThrow();
            People.Lent lent = link.lent();
            List<Part> made = ranges.make(
                    source, lent, link.slot(), StoredBorrowers.of(directory.table(range.table()), range.dataset()));
            if (!link.isStale()
                    && (lent.matchedWith().isEmpty() || lent.matchedWith().equals(people))) {
                fresh.addAll(made);
            } else if (erasure.isAny()) {
                List<Part> clean = lent.matchedWith().isEmpty()
                        ? made
                        : ranges.make(source, lent, link.slot(), ranges.stillKnown(range, made.getFirst()));
                clean.forEach(part -> fresh.add(part.with(part.people().stale())));
            } else {
                requireLawfulChange(made, served);
                fresh.add(range.with(range.people().stale()));
                fresh.add(served.part(made.getLast().dataset()).orElseThrow());
            }
        }
        return judged(served, source.dataset(), fresh, erasure);
    }

    /**
     * If the next match were refused, its lender could not be joined at all. So a change to the cells of people who were found before
     * must pass without the help of any who may be found then.
     *
     * @param made a range and its list, of the people who were found before
     */
    private void requireLawfulChange(List<Part> made, Publication served) throws IOException {
        Part list = made.getLast();
        SegmentedTable before =
                directory.table(served.part(list.dataset()).orElseThrow().table());
        if (new RowCounts(directory, publisher.restorer())
                        .between(before, directory.table(list.table()), list.dataset())
                        .altered()
                > 0) {
            publisher.prepare(versions, made, Optional.empty(), _ -> {}, Erasure.NONE);
        }
    }

    /**
     * All the ranges and lists of the dataset. A lender that has any among the fresh ones has only those. No rule may refuse an
     * erasure, so a range that breaks one is then stored, and kept from jobs until a later link passes.
     */
    private List<Part> judged(Publication served, DatasetName dataset, List<Part> fresh, Erasure erasure)
            throws IOException {
        Set<SiteId> replaced = fresh.stream().map(Linking::lenderOf).collect(Collectors.toSet());
        List<Part> all = new ArrayList<>(fresh);
        served.parts().stream()
                .filter(part -> part.people().isRangeOf(dataset) && !replaced.contains(lenderOf(part)))
                .forEach(all::add);
        Set<SiteId> changed = fresh.stream()
                .filter(part -> served.part(part.dataset())
                        .filter(old -> old.table().equals(part.table())
                                && (!old.people().isStale() || part.people().isStale()))
                        .isEmpty())
                .map(Linking::lenderOf)
                .collect(Collectors.toSet());
        LinkRule rule =
                new LinkRule(all.stream().filter(part -> part.people().isList()).toList(), directory);
        for (SiteId lender : changed) {
            try {
                rule.check(lender, new Rules(Math.max(settings.threshold().getAsInt(), terms.thresholdOf(lender))));
            } catch (ImportException tooFew) {
                if (!erasure.isAny()) {
                    throw tooFew;
                }
                LOG.error("After the erasure no job can read the rows of {}: {}", lender, tooFew.getMessage());
                all.replaceAll(part ->
                        lenderOf(part).equals(lender) ? part.with(part.people().stale()) : part);
            }
        }
        int most = People.rowsPerPerson(rule.rowsPerPerson(), dataset);
        return all.stream()
                .map(part -> part.with(part.people().withRowsInAll(most)))
                .toList();
    }

    private static SiteId lenderOf(Part range) {
        return range.people().link().orElseThrow().lender();
    }

    /** Runs after each publication, whether it went through or not. */
    void tidy() {
        try {
            folder.keepCopiesOf(versions.publications().reversed().stream()
                    .findFirst()
                    .map(Publication::ownParts)
                    .orElse(List.of()));
        } catch (IOException e) {
            LOG.warn("Could not yet delete the sorted copy of an old table: {}", e.toString());
        }
    }

    /** The links that this site has given up for now. It announces them. */
    public Set<LinkTerms.Failure> failures() {
        return Set.copyOf(failures);
    }

    public void note(LinkTerms.Failure failure) {
        failures.add(failure);
        announce.run();
    }

    public void forget(Predicate<LinkTerms.Failure> over) {
        if (failures.removeIf(over)) {
            announce.run();
        }
    }
}

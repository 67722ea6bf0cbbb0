package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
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
import org.larkspur.protocol.disk.Durable;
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
        /** @param erases whether the earlier versions must go */
        void the(Tables tables, boolean erases) throws IOException;
    }

    /** The last column of a linked dataset. */
    public static final Column FOUND = new Column("found", Column.Kind.BOOLEAN, List.of());

    private static final String ERASURE = "last-erasure";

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
    private volatile String erasure;

    Linking(Publisher publisher, TableImporter importer, Versions versions, Publish publish, Runnable announce)
            throws IOException {
        this.publisher = publisher;
        this.settings = publisher.settings();
        this.directory = publisher.directory();
        this.versions = versions;
        this.publish = publish;
        this.announce = announce;
        this.folder = new LinkFolder(settings, directory);
        this.ranges = new LinkedRange(settings, directory, importer, folder);
        this.terms = new LendersTerms(settings.archiveFolder().resolve("lenders-terms"));
        Path noted = settings.archiveFolder().resolve(ERASURE);
        this.erasure = Files.exists(noted) ? HexFormat.of().formatHex(Files.readAllBytes(noted)) : "";
    }

    public LendersTerms terms() {
        return terms;
    }

    public LinkFolder folder() {
        return folder;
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
        publish.the(
                () -> {
                    Publication served = versions.publications().getLast();
                    Part source = served.part(dataset).orElseThrow();
                    if (!lent.matchedWith().isEmpty() && !lent.matchedWith().equals(folder.peopleOf(source))) {
                        throw new IOException("the site has published other people during the private match");
                    }
                    RangeSlots own = RangeSlots.of(served, dataset, lent.lender());
                    List<Part> made = ranges.make(source, lent, own.slotFor(lent.version(), lenders), borrowers);
                    return judged(served, dataset, own.with(made, lenders).parts());
                },
                slotsOf(dataset, lent.lender()).hasErasedRows(lenders));
    }

    /** At a lender, before an erasure takes effect. Its partners then give up the ranges that they have. */
    void noteErasure() throws IOException {
        byte[] name = new byte[Long.BYTES];
        new SecureRandom().nextBytes(name);
        Durable.write(settings.archiveFolder().resolve(ERASURE), name);
        erasure = HexFormat.of().formatHex(name);
    }

    /** What this site's partners need ranges for. Waits for no disk. */
    public LenderVersions toLend() {
        return new LenderVersions(versions.inService().reversed(), erasure);
    }

    /** The lender's versions for which one of this site's datasets needs a range, in the order in which to link them. */
    public List<DataVersion> lacking(DatasetName dataset, SiteId lender, DatasetName follows, LenderVersions lenders) {
        return slotsOf(dataset, lender).lacking(follows, lenders);
    }

    /** Gives up the ranges for versions that the lender has erased, or needs for no view any more. */
    public void follow(SiteId lender, LenderVersions lenders) throws IOException {
        for (Part source : versions.publications().getLast().ownParts()) {
            RangeSlots before = slotsOf(source.dataset(), lender);
            if (!before.following(lenders).equals(before)) {
                publish.the(
                        () -> judged(
                                versions.publications().getLast(),
                                source.dataset(),
                                slotsOf(source.dataset(), lender)
                                        .following(lenders)
                                        .parts()),
                        before.hasErasedRows(lenders));
            }
        }
    }

    private RangeSlots slotsOf(DatasetName dataset, SiteId lender) {
        return RangeSlots.of(versions.publications().getLast(), dataset, lender);
    }

    /** The tables of a publication, with their people counted, and with new ranges for those that are linked. */
    List<Part> completed(List<Part> delivered, boolean erases) throws IOException {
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
            } else if (before.filter(old ->
                            old.table().equals(part.table()) && old.currencies().equals(part.currencies()))
                    .isPresent()) {
                parts.add(part.with(before.get().people()));
            } else {
                parts.add(part.with(new People(rowsPerPerson(part), Optional.empty())));
                forget(failure -> failure.dataset().equals(part.dataset()));
                parts.addAll(served.isPresent() ? rangesFor(part, served.get(), erases) : List.of());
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
    private List<Part> rangesFor(Part source, Publication served, boolean erases) throws IOException {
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
            } else if (erases) {
                made.forEach(part -> fresh.add(part.with(part.people().stale())));
            } else {
                requireLawfulChange(made, served);
                fresh.add(range.with(range.people().stale()));
                fresh.add(served.part(made.getLast().dataset()).orElseThrow());
            }
        }
        return judged(served, source.dataset(), fresh);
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
            publisher.prepare(versions, made, Optional.empty(), _ -> {});
        }
    }

    /** All the ranges and lists of the dataset. A lender that has any among the fresh ones has only those. */
    private List<Part> judged(Publication served, DatasetName dataset, List<Part> fresh) throws IOException {
        Set<SiteId> replaced = fresh.stream().map(Linking::lenderOf).collect(Collectors.toSet());
        List<Part> all = new ArrayList<>(fresh);
        served.parts().stream()
                .filter(part -> part.people().isRangeOf(dataset) && !replaced.contains(lenderOf(part)))
                .forEach(all::add);
        Set<SiteId> changed = fresh.stream()
                .filter(part -> !served.part(part.dataset()).map(Part::table).equals(Optional.of(part.table())))
                .map(Linking::lenderOf)
                .collect(Collectors.toSet());
        LinkRule rule = new LinkRule(
                new Rules(settings.threshold().getAsInt()),
                all.stream().filter(part -> part.people().isList()).toList(),
                directory);
        rule.check(changed);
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

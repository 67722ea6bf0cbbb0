package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.protocol.LinkWire;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.LenderVersions;
import org.larkspur.site.store.Linking;
import org.larkspur.site.store.OrphanedFiles;
import org.larkspur.site.store.People;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.RowFile;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A partner's side of linking. It takes each lender's list of borrowers onto its disk, and publishes that lender's range. */
final class LinkHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LinkHost.class);

    /** A range's keys have room for no more. */
    private static final long MOST_ROWS = 1L << 40;

    private final ExchangeContext here;
    private final MaskedExchange.Site site;
    private final Linking linking;
    private final PartnerTags tags;
    private final Map<SiteId, Lender> lenders = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** A lender's latest call ends any earlier one, and waits for its work to end. */
    private static final class Lender {
        volatile PeerConnection latest;
        Optional<SitePolicy> judgedUnder = Optional.empty();
    }

    LinkHost(ExchangeContext here) {
        this.here = here;
        this.site = here.site();
        this.linking = site.store().linking();
        this.tags = new PartnerTags(linking, here.throttle());
    }

    @Override
    public void close() {
        closed = true;
    }

    /** Another partner has no borrowers of its own, and could only use a call to test who is known here. */
    void answer(PeerConnection line, LinkWire.Offer offer) {
        if (site.partners().containsKey(line.peer())) {
            line.close();
            return;
        }
        Lender lender = lenders.computeIfAbsent(line.peer(), _ -> new Lender());
        lender.latest = line;
        SitePolicy policy = site.policy().current();
        LinkSession session = new LinkSession(
                line,
                site.log(),
                here.clock(),
                () -> !closed
                        && line.equals(lender.latest)
                        && policy.equals(site.policy().current())
                        && site.store().intact());
        Thread.ofPlatform().name("link-host").daemon().start(() -> {
            synchronized (lender) {
                try (session) {
                    if (offer.getWithdraws()) {
                        deleteRanges(session);
                        return;
                    }
                    if (line.equals(lender.latest) && !policy.follows().isEmpty()) {
                        linking.adopt(line.peer(), offer.getTerms());
                    }
                    LenderVersions versions = versionsIn(offer);
                    boolean isAsBefore = lender.judgedUnder.equals(Optional.of(policy));
                    linking.forget(failure -> failure.peer().equals(line.peer())
                            && !(isAsBefore && versions.served().contains(failure.version())));
                    lender.judgedUnder = Optional.of(policy);
                    linking.follow(line.peer(), versions);
                    serve(session, policy, versions, offer.getIsPrivate());
                } catch (IOException | RuntimeException e) {
                    LOG.info("Linking with {} broke off: {}", line.peer(), e.toString());
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                }
            }
        });
    }

    private static LenderVersions versionsIn(LinkWire.Offer offer) {
        return new LenderVersions(
                Stream.concat(offer.getEarlierList().stream(), Stream.of(offer.getVersion()))
                        .map(name -> new DataVersion(name).whole())
                        .toList(),
                offer.getTablesMap());
    }

    private void deleteRanges(LinkSession lender) throws IOException {
        lender.requireOpen();
        linking.deleteRangesOf(lender.peer());
        LOG.info("{} no longer shares its borrowers, and its ranges are deleted", lender.peer());
        lender.tell("ranges deleted", LinkWire.Outcome.getDefaultInstance());
    }

    private void serve(LinkSession lender, SitePolicy policy, LenderVersions versions, boolean isPrivate)
            throws IOException, InterruptedException {
        LinkWire.Wants wants = wantsOf(lender.peer(), policy, versions);
        lender.tell(Release.LINK_OPT_IN, wants);
        LinkWire.Choice choice = lender.hear(LinkWire.Choice.getDefaultInstance());
        if (choice.getDataset().isEmpty()) {
            while (lender.isOpen() && wantsOf(lender.peer(), policy, versions).equals(wants)) {
                Thread.sleep(LinkSession.ROUNDS);
            }
            return;
        }
        LinkWire.Wants.Want want = wants.getWantsList().stream()
                .filter(own -> own.getDataset().equals(choice.getDataset())
                        && choice.getRows() >= 1
                        && choice.getRows() <= MOST_ROWS)
                .findAny()
                .orElseThrow(() -> new IOException("it offered what was not asked for"));
        DataVersion version = want.getEarlier().isEmpty() ? versions.current() : new DataVersion(want.getEarlier());
        DatasetName dataset = new DatasetName(choice.getDataset());
        boolean linked = true;
        try {
            link(lender, dataset, policy, version, versions, choice, isPrivate);
            LOG.info("'{}' is linked with {} rows of {}", dataset, choice.getRows(), lender.peer());
        } catch (ImportException refused) {
            LOG.error("'{}' cannot be linked with {}: {}", dataset, lender.peer(), refused.getMessage());
            linking.note(new LinkTerms.Failure(lender.peer(), dataset, version));
            linked = false;
        }
        OrphanedFiles.delete(
                linking.folderOf(site.store().current().version()).lentBy(lender.peer(), version, dataset), Set.of());
        lender.tell(
                "link ended", LinkWire.Outcome.newBuilder().setLinked(linked).build());
    }

    private LinkWire.Wants wantsOf(SiteId lender, SitePolicy policy, LenderVersions versions) {
        Snapshot current = site.store().current();
        LinkWire.Wants.Builder wants = LinkWire.Wants.newBuilder();
        new TreeMap<>(policy.follows()).forEach((dataset, followed) -> {
            if (policy.admits(dataset) && current.tables().containsKey(dataset)) {
                linking.lacking(dataset, lender, followed, versions).stream()
                        .filter(version ->
                                !linking.failures().contains(new LinkTerms.Failure(lender, dataset, version)))
                        .findFirst()
                        .ifPresent(version -> wants.addWants(LinkWire.Wants.Want.newBuilder()
                                .setDataset(dataset.name())
                                .setFollows(followed.name())
                                .setEarlier(version.equals(versions.current()) ? "" : version.name())));
            }
        });
        return wants.build();
    }

    private void link(
            LinkSession lender,
            DatasetName dataset,
            SitePolicy policy,
            DataVersion version,
            LenderVersions versions,
            LinkWire.Choice choice,
            boolean isPrivate)
            throws IOException {
        People.Lent lent;
        RowFile list;
        try (Pin pin = site.store().pinCurrent()) {
            lent = new People.Lent(
                    lender.peer(),
                    policy.follows().get(dataset),
                    version,
                    new KeyDigest(choice.getKeysHigh(), choice.getKeysLow()),
                    isPrivate ? tags.peopleOf(pin, dataset) : "");
            Path files = linking.folderOf(pin.snapshot().version()).lentBy(lender.peer(), version, dataset);
            list = new RowFile(files.resolve(Sha256.hex(lent + " " + choice.getRows())), BorrowerHash.CELLS);
            OrphanedFiles.delete(files, Set.of(list.path()));
            try (RowFile.Writer arrived = list.resume()) {
                lender.tell(
                        "rows that have arrived",
                        LinkWire.Progress.newBuilder()
                                .setRows(arrived.rows())
                                .setSecret(isPrivate ? tags.nameOfSecret(dataset) : "")
                                .build());
                if (isPrivate && arrived.rows() < choice.getRows()) {
                    tags.serve(lender, pin, dataset, choice.getRows());
                }
                receive(lender, arrived, choice.getRows());
            }
        }
        lender.requireOpen();
        linking.link(dataset, lent, list.rows(), versions);
    }

    private static void receive(LinkSession lender, RowFile.Writer list, long rows) throws IOException {
        double[] cells = new double[BorrowerHash.CELLS];
        for (ByteBuffer items = lender.hearItems(LinkCalls.BORROWER_BYTES);
                items.hasRemaining();
                items = lender.hearItems(LinkCalls.BORROWER_BYTES)) {
            if (items.remaining() / LinkCalls.BORROWER_BYTES > rows - list.rows()) {
                throw new IOException("it sent more borrowers than it has rows");
            }
            while (items.hasRemaining()) {
                new BorrowerHash(items.getLong(), items.getLong()).writeTo(cells, 0);
                list.accept(list.rows(), cells, 0);
            }
        }
        if (list.rows() < rows) {
            throw new IOException("it sent fewer borrowers than it has rows");
        } else if (!list.isFinished()) {
            list.finish();
        }
    }
}

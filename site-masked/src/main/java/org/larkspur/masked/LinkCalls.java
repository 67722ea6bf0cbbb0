package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.LinkWire;
import org.larkspur.protocol.PeerWire;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.Approvals;
import org.larkspur.site.policy.LenderCount;
import org.larkspur.site.policy.Sharing;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.LenderVersions;
import org.larkspur.site.store.LinkFolder;
import org.larkspur.site.store.Linking;
import org.larkspur.site.store.OrphanedFiles;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lender's side of linking with one partner. While its policy shares its borrowers with that partner, it calls, and gives them for each
 * dataset that the partner lacks at a version that it serves. It then stays on the line, and calls again as soon as either side has changed.
 */
final class LinkCalls implements AutoCloseable {
    static final int BORROWER_BYTES = 2 * Long.BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(LinkCalls.class);
    private static final Duration LOOKING = Duration.ofMillis(250);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

    private final ExchangeContext here;
    private final MaskedExchange.Site site;
    private final Linking linking;
    private final SiteId partner;
    private volatile boolean closed;

    /** What a call rests on. It ends when either changes. */
    private record Terms(LenderVersions versions, SitePolicy policy) {}

    LinkCalls(ExchangeContext here, SiteId partner) {
        this.here = here;
        this.site = here.site();
        this.linking = site.store().linking();
        this.partner = partner;
        Thread.ofPlatform().name("link-calls").daemon().start(this::run);
    }

    @Override
    public void close() {
        closed = true;
    }

    private Terms terms() {
        return new Terms(linking.toLend(), site.policy().current());
    }

    private boolean holds(Terms terms) {
        return !closed
                && terms.equals(terms())
                && site.store().intact()
                && site.store().behind().isEmpty();
    }

    private void run() {
        Duration pause = LOOKING;
        Optional<Terms> last = Optional.empty();
        String lastFault = "";
        try {
            for (; !closed; Thread.sleep(pause)) {
                Terms terms = terms();
                if (!last.equals(Optional.of(terms))) {
                    linking.forget(failure -> failure.peer().equals(partner));
                    last = Optional.of(terms);
                }
                try {
                    if (!terms.policy.sharingWith(partner).equals(Optional.of(Sharing.PRIVATE))
                            && !site.policy().isUnreadable()) {
                        dropTags();
                    }
                    if (terms.policy.sharingWith(partner).isPresent() && holds(terms)) {
                        call(terms);
                    } else if (terms.policy.sharingWith(partner).isEmpty()
                            && linking.keepers().has(partner)
                            && !site.policy().isUnreadable()
                            && holds(terms)) {
                        withdraw(terms);
                    }
                    pause = LOOKING;
                    lastFault = "";
                } catch (IOException | RuntimeException e) {
                    if (holds(terms) && !e.toString().equals(lastFault)) {
                        LOG.info("Linking with {} broke off, and will go on: {}", partner, e.toString());
                    }
                    lastFault = e.toString();
                    Duration longer = pause.multipliedBy(2);
                    pause = !holds(terms) ? LOOKING : longer.compareTo(LONGEST_PAUSE) < 0 ? longer : LONGEST_PAUSE;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void dropTags() throws IOException {
        Snapshot current = site.store().current();
        for (DatasetName own : current.tables().keySet()) {
            OrphanedFiles.delete(linking.folderOf(current.version()).lentTo(partner, own), Set.of());
        }
    }

    private void withdraw(Terms terms) throws IOException {
        try (LinkSession session =
                new LinkSession(here.connector().dial(partner, 0), site.log(), here.clock(), () -> holds(terms))) {
            session.tell(
                    "link withdrawn",
                    PeerWire.OptIn.newBuilder()
                            .setLink(LinkWire.Offer.newBuilder().setWithdraws(true))
                            .build());
            session.hear(LinkWire.Outcome.getDefaultInstance());
            linking.keepers().remove(partner);
            LOG.info("{} has deleted this site's borrowers", partner);
        }
    }

    private void call(Terms terms) throws IOException {
        Sharing sharing = terms.policy.sharingWith(partner).orElseThrow();
        List<String> served =
                terms.versions.served().stream().map(DataVersion::name).toList();
        try (LinkSession session =
                new LinkSession(here.connector().dial(partner, 0), site.log(), here.clock(), () -> holds(terms))) {
            session.tell(
                    Release.LINK_OPT_IN,
                    PeerWire.OptIn.newBuilder()
                            .setLink(LinkWire.Offer.newBuilder()
                                    .setVersion(served.getLast())
                                    .addAllEarlier(served.subList(0, served.size() - 1))
                                    .putAllTables(linking.withTables(terms.versions, terms.policy::admits)
                                            .tables())
                                    .setIsPrivate(sharing == Sharing.PRIVATE)
                                    .setTerms(termsOfRanges(
                                            terms.policy, site.policy().approvals())))
                            .build());
            LinkWire.Wants wants = session.hear(LinkWire.Wants.getDefaultInstance());
            linking.keepers().add(partner);
            for (LinkWire.Wants.Want want : wants.getWantsList()) {
                String version = want.getEarlier().isEmpty() ? served.getLast() : want.getEarlier();
                if (!served.contains(version)) {
                    throw new IOException("it wants a version that was not offered");
                }
                try (Pin pin = site.store()
                        .pin(new DataVersion(version))
                        .orElseThrow(() -> new IOException("the version is gone"))) {
                    DatasetName dataset = new DatasetName(want.getDataset());
                    Table own = pin.snapshot().tables().get(new DatasetName(want.getFollows()));
                    if (own != null
                            && terms.policy.objectionTo(own.holding()).isEmpty()
                            && isFit(pin, own.holding(), dataset, sharing)) {
                        lend(session, pin, own.holding(), dataset, sharing);
                        return;
                    }
                }
            }
            session.tell("nothing to link", LinkWire.Choice.getDefaultInstance());
            awaitChange(session);
        }
    }

    private static LinkWire.Terms termsOfRanges(SitePolicy policy, Approvals approvals) {
        return LinkWire.Terms.newBuilder()
                .addAllAnalysts(new TreeSet<>(policy.analysts()))
                .addAllDatasets(new TreeSet<>(policy.datasets()))
                .setThreshold(policy.threshold())
                .setNeedsApprovals(policy.needsApprovals())
                .addAllScripts(approvals.names())
                .setLeastLenders(policy.leastLenders())
                .setMayBeSingledOut(new LenderCount(1, 1).satisfies(policy))
                .build();
    }

    private static void awaitChange(LinkSession session) {
        try {
            session.hear(LinkWire.Outcome.getDefaultInstance());
        } catch (IOException hungUp) {
            LOG.debug("The call to {} has ended", session.peer(), hungUp);
        }
    }

    /** If not, the site says so in its log and to the coordinators. */
    private boolean isFit(Pin pin, Holding own, DatasetName dataset, Sharing sharing) throws IOException {
        LinkTerms.Failure failure =
                new LinkTerms.Failure(partner, dataset, pin.snapshot().version());
        if (linking.failures().contains(failure)) {
            return false;
        }
        try {
            if (!own.hasKeys() || own.isLinked()) {
                throw new ImportException("it has no column 'key'");
            } else if (sharing == Sharing.PRIVATE) {
                PrivateMatch.requireNoOrder(linking.borrowersOf(pin, own.dataset()));
            }
            return true;
        } catch (ImportException unfit) {
            LOG.error("'{}' cannot be linked with '{}' at {}: {}", own.dataset(), dataset, partner, unfit.getMessage());
            linking.note(failure);
            return false;
        }
    }

    private void lend(LinkSession session, Pin pin, Holding own, DatasetName dataset, Sharing sharing)
            throws IOException {
        session.tell(
                "rows to link",
                LinkWire.Choice.newBuilder()
                        .setDataset(dataset.name())
                        .setRows(own.rows())
                        .setKeysHigh(own.keys().high())
                        .setKeysLow(own.keys().low())
                        .build());
        LinkWire.Progress progress = session.hear(LinkWire.Progress.getDefaultInstance());
        RowSource borrowers = linking.borrowersOf(pin, own.dataset());
        LinkFolder folder = linking.folderOf(pin.snapshot().version());
        // The partner's words never become part of a path.
        Path ofDataset = folder.lentTo(partner, own.dataset()).resolve(Sha256.hex(dataset.name()));
        Path ofSecret = ofDataset.resolve(Sha256.hex(progress.getSecret()));
        OrphanedFiles.delete(ofDataset, Set.of(ofSecret));
        if (progress.getRows() < own.rows()) {
            String version = pin.snapshot().version().name();
            send(
                    session,
                    sharing == Sharing.OPEN
                            ? borrowers
                            : new PrivateMatch(session, folder, here.throttle(), linking.pseudonymsFor(partner))
                                    .knownAmong(borrowers, ofSecret, version),
                    progress.getRows());
        }
        session.endItems();
        OrphanedFiles.delete(ofSecret, Set.of(LinkFolder.latestTagsIn(ofSecret).path()));
        if (session.hear(LinkWire.Outcome.getDefaultInstance()).getLinked()) {
            LOG.info("'{}' is linked with '{}' at {}", own.dataset(), dataset, partner);
        } else {
            LOG.error("{} has refused to link '{}' with '{}'. Its log says why", partner, dataset, own.dataset());
        }
    }

    private static void send(LinkSession session, RowSource borrowers, long fromRow) throws IOException {
        ByteBuffer chunk = ByteBuffer.allocate(LinkSession.CHUNK_BYTES);
        borrowers.sendTo((position, cells, from) -> {
            BorrowerHash borrower = BorrowerHash.in(cells, from);
            if (position >= fromRow
                    && !chunk.putLong(borrower.high()).putLong(borrower.low()).hasRemaining()) {
                session.sendItems("borrowers", chunk, BORROWER_BYTES);
            }
        });
        session.sendItems("borrowers", chunk, BORROWER_BYTES);
    }
}

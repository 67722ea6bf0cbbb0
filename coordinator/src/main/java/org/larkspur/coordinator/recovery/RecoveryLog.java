package org.larkspur.coordinator.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.planner.Question;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire.RecoveryPiece;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's record for the next leader: what earlier leaders stored, and what this one has yet to store. The
 * attempt's thread adds to it, and another thread takes it away a piece at a time, so no iteration waits for a disk.
 */
public final class RecoveryLog implements AutoCloseable {
    /** A piece is no larger than this and its state, and so fits in one entry of the ledger. */
    private static final int MOST_UNSTORED_BYTES = 2 << 20;
    /** Holds 20,000 iterations on 400 columns. */
    private static final long MOST_STORED_BYTES = 256L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(RecoveryLog.class);

    /** Reads the pieces that were stored, which count from 0. */
    @FunctionalInterface
    public interface Pieces {
        byte[] read(int index) throws IOException;
    }

    /** Where the pieces go. */
    @FunctionalInterface
    public interface Store {
        /** Returns once a piece that was taken after this call is durable. */
        void awaitNextPiece() throws InterruptedException;
    }

    private final PrintedSoFar printed = new PrintedSoFar();
    private final LostLeaders lostLeaders;
    private StoredReplies earlier;
    private final Optional<RecoveryPiece.State> inherited;
    private final RecoveryPiece.State.Builder state;
    private final RecordedConditions.Answers told;
    private final List<RecoveryPiece.StoredReply> unstored = new ArrayList<>();
    private final AttemptTimer timer = new AttemptTimer(System::nanoTime);
    private final long begunAtMillis = System.currentTimeMillis();
    private final LargeReplies large = new LargeReplies(MOST_STORED_BYTES);
    private volatile boolean storesLargeReplies;
    private volatile SortedMap<String, String> versions;
    private int unstoredBytes;
    private RecoveryPiece.State lastTaken = RecoveryPiece.State.getDefaultInstance();
    private volatile Federation federation;
    private Store store = () -> {};
    private Optional<Set<DatasetName>> needed = Optional.empty();

    /** For a new attempt. */
    public RecoveryLog() {
        this(new StoredReplies(0, _ -> new byte[0]), Optional.empty());
    }

    private RecoveryLog(StoredReplies earlier, Optional<RecoveryPiece.State> inherited) {
        this.earlier = earlier;
        this.lostLeaders = inherited.map(LostLeaders::new).orElseGet(LostLeaders::new);
        this.inherited = inherited;
        this.state = inherited.map(RecoveryPiece.State::toBuilder).orElseGet(RecoveryPiece.State::newBuilder);
        this.versions = Collections.unmodifiableSortedMap(new TreeMap<>(state.getVersionsMap()));
        this.told = new RecordedConditions.Answers(state);
    }

    /**
     * For an attempt that an earlier leader began. Store its {@link #takePiece first piece} before running it, since that
     * reserves this leader's stamps.
     *
     * @return empty if the attempt cannot be carried on, and the job needs a new one
     */
    public static Optional<RecoveryLog> resuming(int count, Pieces pieces) {
        try {
            RecoveryPiece.State last = RecoveryPiece.parseFrom(count == 0 ? new byte[0] : pieces.read(count - 1))
                    .getState();
            if (last.getProtocol() != ProtocolVersion.CURRENT || last.getResumptions() >= Resumption.MOST) {
                return Optional.empty();
            }
            RecoveryPiece.State next =
                    last.toBuilder().setResumptions(last.getResumptions() + 1).build();
            return Optional.of(new RecoveryLog(new StoredReplies(count, pieces), Optional.of(next)));
        } catch (IOException e) {
            LOG.warn("a recovery log cannot be read, so its job starts a new attempt: {}", e.getMessage());
            return Optional.empty();
        }
    }

    /** Pins the sites' current versions, or else those that the attempt has, until this log is closed. */
    public Federation open(
            Consortium consortium, AttemptId attempt, Submission submission, Supplier<Set<DatasetName>> datasets)
            throws InterruptedException {
        if (!isOpen()) {
            pin(consortium, attempt, submission, datasets);
        }
        timer.begin(AttemptTimer.Phase.PLANNING);
        computesUnlessReplaying();
        return new WatchedFederation(federation, this, timer, consortium);
    }

    private void pin(
            Consortium consortium, AttemptId attempt, Submission submission, Supplier<Set<DatasetName>> datasets)
            throws InterruptedException {
        boolean hasPinned = inherited.filter(last -> !last.getUnpinned()).isPresent();
        Set<DatasetName> read = hasPinned
                ? datasetsOf(inherited.orElseThrow())
                : submission.repeatedDatasets().or(() -> needed).orElseGet(datasets);
        timer.begin(AttemptTimer.Phase.LINKS);
        Federation opened = inherited.isPresent()
                ? consortium.resume(attempt, submission, resumption(inherited.get(), read))
                : consortium.open(attempt, submission, read);
        if (notePinned(opened, read)) {
            store.awaitNextPiece();
        }
    }

    /** Has a new attempt pin these datasets, in place of those that its script is expected to read. */
    public synchronized void pinInstead(Set<DatasetName> datasets) {
        needed = Optional.of(datasets);
    }

    /** Those that the attempt has pinned, or has been told to. Empty if only its script can tell. */
    public synchronized Optional<Set<DatasetName>> knownDatasets() {
        return state.getDatasetsCount() == 0 ? needed : Optional.of(datasetsOf(state));
    }

    public boolean isOpen() {
        return federation != null;
    }

    /** Fails an open attempt if one of its sites counts as unreachable. */
    public void requireSites() {
        if (isOpen()) {
            federation.requireSites();
        }
    }

    /** For an attempt whose run has been dropped, and which stays open. Returns once its replies are stored. */
    public void suspend() throws InterruptedException {
        timer.begin(AttemptTimer.Phase.SUSPENDED);
        if (isOpen()) {
            federation.dropLastAnswers();
        }
        synchronized (this) {
            lostLeaders.suspended();
        }
        store.awaitNextPiece();
    }

    /** As {@link #suspend}, for an attempt that will be closed, and go on from what the ledger has alone. */
    public void storeAll() throws InterruptedException {
        storeLargeReplies();
        suspend();
        while (large.hasUnsent()) {
            store.awaitNextPiece();
        }
    }

    /** From now on the ledger gets the {@link LargeReplies} too, the earlier ones included. */
    public void storeLargeReplies() {
        storesLargeReplies = true;
    }

    /** Whether a slice of a large reply waits to be taken. Each piece has room for one. */
    public boolean hasSlices() {
        return storesLargeReplies && large.hasUnsent();
    }

    /** Answers the next run from these pieces. */
    public void replayFrom(int count, Pieces pieces) {
        earlier = new StoredReplies(count, pieces);
    }

    /** @return whether the ledger says that nothing is pinned, which would let the next leader pin other versions */
    private synchronized boolean notePinned(Federation opened, Set<DatasetName> read) {
        boolean wasUnpinned = state.getUnpinned();
        state.setProtocol(ProtocolVersion.CURRENT).clearUnpinned().clearDatasets();
        read.stream().map(DatasetName::name).sorted().forEach(state::addDatasets);
        opened.versions().forEach((site, version) -> state.putVersions(site.name(), version.name()));
        versions = Collections.unmodifiableSortedMap(new TreeMap<>(state.getVersionsMap()));
        opened.catalog().asOf().forEach((site, day) -> state.putAsOf(site.name(), day.toString()));
        state.clearNewerRowsAt();
        opened.catalog().datasets().stream()
                .flatMap(map -> map.holdings().stream())
                .filter(holding -> holding.freshness().superseded())
                .map(holding -> holding.site().name())
                .distinct()
                .sorted()
                .forEach(state::addNewerRowsAt);
        federation = opened;
        return wasUnpinned;
    }

    /** Lets the sites drop the attempt's versions, after which no leader may be able to carry it on. */
    @Override
    public void close() {
        large.close();
        if (federation != null) {
            federation.close();
        }
    }

    /** Without one, nothing waits for a piece to be stored. */
    public void storeIn(Store ledger) {
        store = ledger;
    }

    /** Lets a new attempt be carried on even while it waits to pin, so that leaders lost meanwhile cost it no attempts. */
    public synchronized void recordBeforePinning() {
        state.setProtocol(ProtocolVersion.CURRENT).setUnpinned(true);
    }

    synchronized void waits() {
        lostLeaders.waits();
    }

    void computesUnlessReplaying() throws InterruptedException {
        if (earlier.areUsedUp() && noteComputing()) {
            store.awaitNextPiece();
        }
    }

    private synchronized boolean noteComputing() {
        return lostLeaders.computes();
    }

    /** What the planner is to be told, so that a replay comes to the same plans. */
    public Conditions conditions(Conditions live) {
        return new RecordedConditions(live, told, earlier::hasMore);
    }

    /** Answers from what earlier leaders stored, and notes the source's answers to everything else. */
    public ReplySource replies(ReplySource source) {
        return round -> {
            Map<Lineage, RecoveryPiece.StoredReply> stored = earlier.take(round.requests().stream()
                    .map(request -> request.question().lineage())
                    .toList());
            computesUnlessReplaying();
            Map<Lineage, Combined> replies = new HashMap<>();
            stored.forEach((key, reply) -> (reply.getLarge()
                            ? large.find(key).or(() -> earlier.large(key))
                            : Optional.of(reply))
                    .flatMap(ReplyCodec::decode)
                    .ifPresent(combined -> replies.put(key, combined)));
            Round rest = round.without(
                    request -> replies.containsKey(request.question().lineage()));
            List<Combined> fresh = source.answer(rest);
            List<RecoveryPiece.StoredReply> news = new ArrayList<>();
            int room = roomForReplies();
            for (int i = 0; i < fresh.size(); i++) {
                Question question = rest.requests().get(i).question();
                if (replies.put(question.lineage(), fresh.get(i)) == null) {
                    boolean hasItsPlace = stored.containsKey(question.lineage());
                    RecoveryPiece.StoredReply reply = encode(question, fresh.get(i), hasItsPlace ? 0 : room);
                    if (!hasItsPlace) {
                        news.add(reply);
                        room -= reply.getSerializedSize();
                    }
                }
            }
            add(news);
            return round.requests().stream()
                    .map(request -> replies.get(request.question().lineage()))
                    .toList();
        };
    }

    /** @param room the bytes that it may take in a piece. A reply that needs more goes among the large ones, and keeps only its place */
    private RecoveryPiece.StoredReply encode(Question question, Combined combined, int room) {
        RecoveryPiece.StoredReply reply = ReplyCodec.encode(question.lineage(), combined);
        if (reply.hasCells() ? reply.getSerializedSize() <= room : isCommon(question.fragment())) {
            return reply;
        }
        RecoveryPiece.StoredReply whole =
                reply.hasCells() ? reply : ReplyCodec.encodeWhole(question.lineage(), combined);
        if (!whole.hasCells()) {
            return whole;
        }
        large.add(whole);
        return ReplyCodec.placeOf(whole);
    }

    /** The sites cache such a table, and it is cheaper to ask again. */
    private static boolean isCommon(Fragment fragment) {
        return fragment instanceof Fragment.Moments table && table.isCommon();
    }

    private synchronized int roomForReplies() {
        return MOST_UNSTORED_BYTES / 8 * 7 - unstoredBytes;
    }

    public boolean isResumed() {
        return inherited.isPresent();
    }

    public synchronized List<String> datasets() {
        return List.copyOf(state.getDatasetsList());
    }

    /** Empty until the attempt has pinned any. Takes no lock. */
    public SortedMap<String, String> versions() {
        return versions;
    }

    public PrintedSoFar printed() {
        return printed;
    }

    /** The dates of those versions, where they have any. */
    public synchronized SortedMap<String, String> asOf() {
        return new TreeMap<>(state.getAsOfMap());
    }

    /** The sites that had newer rows of the attempt's datasets than those of the pinned versions. */
    public synchronized List<String> newerRowsAt() {
        return List.copyOf(state.getNewerRowsAtList());
    }

    /** Under all the attempt's leaders. */
    public Federation.Traffic traffic() {
        Federation open = federation;
        return open == null ? trafficOf(inherited.orElse(RecoveryPiece.State.getDefaultInstance())) : open.traffic();
    }

    public TimeSpent timeSpentSince(long acceptedAtMillis) {
        return timer.read(Math.max(0, begunAtMillis - acceptedAtMillis) / 1000.0);
    }

    /** How many leaders are {@linkplain LostLeaders held against} the attempt. */
    public synchronized int idleResumptions() {
        return lostLeaders.count();
    }

    /** How many leaders have been lost since a reply was last stored, whatever the attempt was doing. */
    public synchronized int fruitlessLeaders() {
        return lostLeaders.fruitlessLeaders();
    }

    public synchronized long storedBytes() {
        return state.getStoredBytes();
    }

    /** Whether replies will soon be dropped unless a piece is taken. */
    public synchronized boolean isFilling() {
        return unstoredBytes >= MOST_UNSTORED_BYTES / 4;
    }

    /**
     * All that has happened since the last piece was taken, if anything has.
     *
     * @param withReplies false if there is no room for them, and they are to be dropped
     */
    public synchronized Optional<byte[]> takePiece(boolean withReplies) {
        if (federation == null && inherited.isEmpty() && !state.getUnpinned()) {
            return Optional.empty();
        }
        RecoveryPiece.Builder piece = RecoveryPiece.newBuilder();
        if (withReplies && !unstored.isEmpty() && state.getStoredBytes() < MOST_STORED_BYTES) {
            piece.addAllReplies(unstored);
            state.setStoredBytes(state.getStoredBytes() + unstoredBytes);
            lostLeaders.replyStored();
        }
        if (storesLargeReplies && (!withReplies || state.getStoredBytes() >= MOST_STORED_BYTES)) {
            large.sendNone();
        } else if (storesLargeReplies && unstoredBytes <= MOST_UNSTORED_BYTES / 2) {
            large.takeSlice().ifPresent(piece::setSlice);
            state.setStoredBytes(state.getStoredBytes() + piece.getSlice().getSerializedSize());
        }
        unstored.clear();
        unstoredBytes = 0;
        Federation.Traffic traffic = traffic();
        state.setRoundTrips(traffic.roundTrips())
                .setBytesFromSites(traffic.bytesFromSites())
                .setBytesToSites(traffic.bytesToSites());
        told.writeTo(state);
        lostLeaders.writeTo(state);
        RecoveryPiece.State before = lastTaken;
        lastTaken = state.build();
        return lastTaken.equals(before)
                ? Optional.empty()
                : Optional.of(piece.setState(lastTaken).build().toByteArray());
    }

    /** One round's replies. If the ledger is too far behind, they are dropped. */
    private synchronized void add(List<RecoveryPiece.StoredReply> replies) {
        for (RecoveryPiece.StoredReply reply : replies) {
            if (unstoredBytes < MOST_UNSTORED_BYTES) {
                unstored.add(reply);
                unstoredBytes += reply.getSerializedSize();
            }
        }
    }

    private static Resumption resumption(RecoveryPiece.State state, Set<DatasetName> datasets) {
        Map<SiteId, DataVersion> versions = new TreeMap<>();
        state.getVersionsMap().forEach((site, version) -> versions.put(new SiteId(site), new DataVersion(version)));
        return new Resumption(state.getResumptions(), datasets, versions, trafficOf(state));
    }

    private static Set<DatasetName> datasetsOf(RecoveryPiece.StateOrBuilder state) {
        return state.getDatasetsList().stream().map(DatasetName::new).collect(Collectors.toSet());
    }

    private static Federation.Traffic trafficOf(RecoveryPiece.State state) {
        return new Federation.Traffic(state.getRoundTrips(), state.getBytesFromSites(), state.getBytesToSites());
    }
}

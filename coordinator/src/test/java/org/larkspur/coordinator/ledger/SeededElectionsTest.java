package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.coordinator.ledger.ModelReplica.Disk;
import org.larkspur.coordinator.ledger.ModelReplica.Logged;

/** Messages come late, twice or never, and coordinators return with less than they had. No leader lacks a result. */
class SeededElectionsTest {
    private static final int EVENTS = 1500;

    private interface Message {
        void arrive() throws IOException;
    }

    private record Backup(Disk disk, byte[] mark, long revision) {}

    private final List<ModelReplica> nodes = new ArrayList<>();
    private final List<Message> inFlight = new ArrayList<>();
    private final Map<ModelReplica, Backup> backups = new HashMap<>();
    private final Map<Long, ModelReplica> leaders = new HashMap<>();

    /** Each with the term in which it was acknowledged. */
    private final Map<Logged, Long> acknowledged = new HashMap<>();

    /** Those that have not caught up since their first start, or their last loss. */
    private final Set<ModelReplica> behind = new HashSet<>();

    private Random random;

    private int proposals;
    private boolean withSnapshots;
    private boolean withUnseenRestores;

    static IntStream seeds() {
        String[] ends = System.getProperty("seeds", "1-12").split("-", -1);
        return IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noLeaderLacksWhatWasAcknowledged(int seed, @TempDir Path folder) throws IOException {
        random = new Random(seed);
        for (int id = 0; id < 3; id++) {
            nodes.add(new ModelReplica(id, folder.resolve("mark-" + id)));
            nodes.getLast().start();
            behind.add(nodes.getLast());
        }
        for (int event = 0; event < EVENTS; event++) {
            happen(nodes.get(random.nextInt(3)), true);
        }

        int before = acknowledged.size();
        for (int event = 0; event < 20 * EVENTS && (acknowledged.size() == before || !isMended()); event++) {
            happen(nodes.get(random.nextInt(3)), false);
        }
        assertThat(acknowledged).as("results, once the faults have ended").hasSizeGreaterThan(before);
        assertThat(isMended()).as("the last loss has been made good").isTrue();
        for (ModelReplica node : nodes) {
            node.crash();
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norWithSnapshotsAndDamagedLogs(int seed, @TempDir Path folder) throws IOException {
        withSnapshots = true;
        noLeaderLacksWhatWasAcknowledged(seed, folder);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norWithRebootsAndRestoresThatNoPeerHasSeen(int seed, @TempDir Path folder) throws IOException {
        withUnseenRestores = true;
        noLeaderLacksWhatWasAcknowledged(seed, folder);
    }

    private void happen(ModelReplica node, boolean withFaults) throws IOException {
        if (withSnapshots && withFaults && node.isUp()) {
            happenToLogs(node);
        }
        int draw = random.nextInt(100);
        if (draw < 50) {
            deliver(withFaults);
        } else if (!node.isUp()) {
            if (draw < 60) {
                node.start();
            }
        } else if (draw < 62) {
            visitPeers(node);
        } else if (draw < 66 && node.stand()) {
            canvass(node);
        } else if (draw < 92 && node.leading) {
            replicate(node);
        } else if (draw >= 94 && withFaults) {
            harm(node);
        }
    }

    /** Logs must grow long, and deposed leaders must have tails, for a snapshot to fall among them. */
    private void happenToLogs(ModelReplica node) throws IOException {
        if (node.leading) {
            node.propose(proposals++);
            sendSnapshot(node);
            replicate(node);
        } else {
            visitPeers(node);
        }
        switch (random.nextInt(30)) {
            case 0 -> damage(node);
            case 1, 2 ->
                node.disk = new Disk(
                        node.disk.term(),
                        node.disk.votedFor(),
                        node.disk.log(),
                        Math.max(node.disk.snapshot(), committed(node).size()));
            default -> deliver(true);
        }
    }

    private void deliver(boolean withFaults) throws IOException {
        if (!inFlight.isEmpty()) {
            int index = random.nextInt(inFlight.size());
            int fate = withFaults ? random.nextInt(10) : 2;
            Message message = fate == 0 ? inFlight.get(index) : inFlight.remove(index);
            if (fate != 1) {
                message.arrive();
            }
        }
    }

    private void visitPeers(ModelReplica node) throws IOException {
        List<PeerReport> reports = new ArrayList<>();
        for (ModelReplica peer : peersOf(node)) {
            if (peer.isUp() && random.nextInt(4) > 0) {
                reports.add(peer.recoveryGuard.report(peer.witnessed[node.id], List::of));
                node.witnessed[peer.id] =
                        Math.max(node.witnessed[peer.id], reports.getLast().revision());
            }
        }
        try {
            if (!node.recoveryGuard.hasFloor()) {
                node.recoveryGuard.hear(reports, 2);
            }
        } catch (IOException tooFew) {
            assertThat(reports).hasSizeLessThan(2);
        }
    }

    private void canvass(ModelReplica node) {
        Position position = node.disk.position();
        for (ModelReplica peer : peersOf(node)) {
            send(peer, () -> {
                boolean granted = peer.vote(node.id, position);
                long term = peer.termToTell();
                reply(node, () -> {
                    node.learn(term);
                    if (granted && node.status && node.disk.term() == position.raftTerm()) {
                        elect(node);
                    }
                });
            });
        }
    }

    private void elect(ModelReplica node) {
        long term = node.disk.term();
        assertThat(leaders.put(term, node))
                .as("another leader of term %d", term)
                .isNull();
        assertThat(node.disk.log())
                .as("the log of the leader of term %d", term)
                .containsAll(acknowledged.keySet().stream()
                        .filter(entry -> acknowledged.get(entry) < term)
                        .toList());
        node.status = false;
        node.leading = true;
    }

    private void replicate(ModelReplica node) throws IOException {
        if (random.nextInt(3) == 0) {
            node.propose(proposals++);
        }
        long term = node.disk.term();
        List<Logged> entries =
                node.disk.log().subList(0, Math.max(0, node.disk.log().size() - random.nextInt(3)));
        ModelReplica peer = peersOf(node).get(random.nextInt(2));
        send(peer, () -> {
            boolean stored = peer.append(term, entries);
            long told = peer.termToTell();
            reply(node, () -> {
                node.learn(told);
                if (stored
                        && node.leading
                        && node.disk.term() == term
                        && !entries.isEmpty()
                        && entries.getLast().term() == term) {
                    entries.forEach(entry -> acknowledged.putIfAbsent(entry, term));
                }
            });
        });
    }

    /** One loses its disk only when all have caught up. A whole machine goes back only to a day that both peers know to be past. */
    private void harm(ModelReplica node) throws IOException {
        Path mark = node.markFolder.resolve("ledger.mark");
        Backup backup = backups.get(node);
        int harm = random.nextInt(6);
        if (harm == 0 || backup == null) {
            backups.put(node, new Backup(node.disk, Files.readAllBytes(mark), node.mark.revision()));
            return;
        }
        boolean mayLose = isMended();
        node.crash();
        if (withUnseenRestores && random.nextBoolean()) {
            Files.delete(MarkReceipt.fileFor(node.markFolder));
        }
        if (harm == 1 || !mayLose) {
            return;
        }
        behind.add(node);
        node.disk = harm == 2 ? Disk.EMPTY : backup.disk();
        if (harm == 4) {
            Files.delete(mark);
        } else if (withUnseenRestores && harm != 2) {
            Files.write(mark, backup.mark());
        } else if (harm == 5 && peersOf(node).stream().allMatch(peer -> peer.witnessed[node.id] > backup.revision())) {
            Files.write(mark, backup.mark());
        }
    }

    /** As much of its log as the node can know to be committed. */
    private List<Logged> committed(ModelReplica node) {
        return node.disk.log().stream()
                .takeWhile(entry -> acknowledged.getOrDefault(entry, Long.MAX_VALUE) <= node.disk.term())
                .toList();
    }

    private void sendSnapshot(ModelReplica node) {
        long term = node.disk.term();
        List<Logged> committed = committed(node);
        ModelReplica peer = peersOf(node).get(random.nextInt(2));
        // Near the end of the peer's log, which is where a deposed leader's entries lie.
        List<Logged> snapshot =
                committed.subList(0, Math.clamp(peer.disk.log().size() + 1L - random.nextInt(4), 0, committed.size()));
        if (Collections.indexOfSubList(node.disk.log(), peer.disk.log()) == 0 && random.nextInt(8) > 0) {
            return;
        }
        send(peer, () -> {
            List<Logged> before = peer.disk.log();
            peer.installAndCrash(term, snapshot);
            if (!peer.isUp()) {
                boolean joins = Collections.indexOfSubList(before, snapshot) == 0;
                assertThat(peer.disk.log()).as("the log after a snapshot").isEqualTo(joins ? before : snapshot);
            }
        });
    }

    /** It loses its snapshot's image, one file of its log, or the end of one. */
    private void damage(ModelReplica node) throws IOException {
        List<LogSegment> files = node.disk.segments();
        if (files.isEmpty() || !isMended()) {
            return;
        }
        node.crash();
        behind.add(node);
        Disk before = node.disk;
        boolean losesImage = random.nextInt(4) == 0;
        if (!losesImage) {
            List<?> entries = files.get(random.nextInt(files.size())).entries();
            entries.subList(random.nextInt(entries.size()), entries.size()).clear();
        }
        node.disk = before.reopened(before.log().subList(0, losesImage ? 0 : before.snapshot()), files);
        assertThat(Collections.indexOfSubList(before.log(), node.disk.log()))
                .as("where what is left of the log lay in it")
                .isZero();
    }

    private boolean isMended() {
        behind.removeIf(node -> node.isUp() && node.recoveryGuard.isOver());
        return behind.isEmpty();
    }

    private void send(ModelReplica to, Message message) {
        inFlight.add(() -> {
            if (to.isUp()) {
                message.arrive();
            }
        });
    }

    /** It comes on the caller's connection, which does not outlive the caller. */
    private void reply(ModelReplica to, Message message) {
        RecoveryGuard life = to.recoveryGuard;
        send(to, () -> {
            if (to.recoveryGuard == life && life.hasFloor()) {
                message.arrive();
            }
        });
    }

    private List<ModelReplica> peersOf(ModelReplica node) {
        return nodes.stream().filter(peer -> peer != node).toList();
    }
}

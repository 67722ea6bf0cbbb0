package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.Durable;

/** Compares the coordinators that a ledger began with to those in the settings. */
public record StoredMembers(LedgerConfig config, LedgerFolder folder) {
    /** In {@code mark_dir}, where it outlasts the log and any repair: a checksum, and then the names. */
    static final String RECORD = "ledger.members";

    /** @return false if there is no sound record to go by */
    boolean requireAsRecorded() throws IOException {
        Optional<List<String>> recorded = recorded();
        if (recorded.isPresent() && !recorded.get().equals(config.members())) {
            throw new IOException(refusal(recorded.get()));
        }
        return recorded.isPresent();
    }

    void record() throws IOException {
        if (!recorded().equals(Optional.of(config.members()))) {
            Durable.write(
                    config.markDir().resolve(RECORD), recordOf(config.members()).getBytes(StandardCharsets.UTF_8));
        }
    }

    private Optional<List<String>> recorded() throws IOException {
        Path file = config.markDir().resolve(RECORD);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        String text = new String(BadSectors.readAround(file), StandardCharsets.UTF_8);
        return Optional.of(text.lines().skip(1).toList())
                .filter(names -> recordOf(names).equals(text));
    }

    private static String recordOf(List<String> members) {
        String names = String.join("\n", members) + "\n";
        return Sha256.hex(names.getBytes(StandardCharsets.UTF_8)) + "\n" + names;
    }

    /** Ratis would keep to the members that it has stored, whatever the settings say. */
    public void requireSame(List<LogSegment> log) throws IOException {
        requireSame(log, false);
    }

    /** @param recorded whether the record agrees with the settings, which proves Ratis's own file damaged if that differs */
    void requireSame(List<LogSegment> log, boolean recorded) throws IOException {
        Optional<LogEntryProto> inLog = log.stream()
                .flatMap(segment -> segment.entries().stream())
                .filter(LogEntryProto::hasConfigurationEntry)
                .reduce((_, later) -> later);
        Path file = folder.log().resolve("raft-meta.conf");
        LogEntryProto inFile;
        try {
            inFile = LogEntryProto.parseFrom(BadSectors.readAround(file));
        } catch (NoSuchFileException | InvalidProtocolBufferException _) {
            inFile = LogEntryProto.getDefaultInstance();
        }
        LogEntryProto latest = inLog.orElse(inFile);
        List<String> members = membersIn(latest);
        boolean differs = !members.equals(config.members());
        if (differs && inLog.isPresent()) {
            throw new IOException(refusal(members));
        }
        if (differs && !recorded && !isGarbled(members)) {
            throw new IOException(
                    refusal(members) + ". If the settings never listed those, delete the damaged file " + file);
        }
        if (!inFile.getConfigurationEntry().equals(latest.getConfigurationEntry()) || differs) {
            // It has no checksum, and the settings say all that it did.
            Files.deleteIfExists(file);
        }
    }

    private String refusal(List<String> members) {
        return ("the ledger in %s belongs to the coordinators %s, but the settings list %s. A ledger's coordinators cannot be"
                        + " changed: list those again, or begin a new ledger in an empty state_dir and mark_dir")
                .formatted(folder.root(), members, config.members());
    }

    /** Whether no settings can ever have listed these. */
    private static boolean isGarbled(List<String> members) {
        return members.isEmpty() || !members.stream().allMatch(name -> name.matches("\\p{Graph}+"));
    }

    private static List<String> membersIn(LogEntryProto entry) {
        return entry.getConfigurationEntry().getPeersList().stream()
                .map(peer -> peer.getId().toStringUtf8())
                .sorted()
                .toList();
    }
}

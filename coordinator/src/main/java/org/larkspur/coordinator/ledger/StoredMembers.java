package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** Compares the coordinators that a ledger began with to those in the settings. */
public record StoredMembers(LedgerConfig config, LedgerFolder folder) {
    /** Ratis would keep to the members that it has stored, whatever the settings say. */
    public void requireSame(List<LogSegment> log) throws IOException {
        Optional<LogEntryProto> inLog = log.stream()
                .flatMap(segment -> segment.entries().stream())
                .filter(LogEntryProto::hasConfigurationEntry)
                .reduce((_, later) -> later);
        Path file = folder.log().resolve("raft-meta.conf");
        LogEntryProto inFile;
        try {
            inFile = LogEntryProto.parseFrom(Files.readAllBytes(file));
        } catch (NoSuchFileException | InvalidProtocolBufferException _) {
            inFile = LogEntryProto.getDefaultInstance();
        }
        LogEntryProto latest = inLog.orElse(inFile);
        List<String> members = membersIn(latest);
        boolean differs = !members.equals(config.members());
        if (differs && (inLog.isPresent() || !couldBeDamage(members))) {
            throw new IOException(
                    ("the ledger in %s belongs to the coordinators %s, but the settings list %s. A ledger's"
                                    + " coordinators cannot be changed: list those again, or begin a new ledger in an empty"
                                    + " state_dir and mark_dir")
                            .formatted(folder.root(), members, config.members()));
        }
        if (!inFile.getConfigurationEntry().equals(latest.getConfigurationEntry()) || differs) {
            // It has no checksum, and the settings say all that it did.
            Files.deleteIfExists(file);
        }
    }

    /** One damaged byte may hide the whole list or one name in it, but makes no lone coordinator of several. */
    private boolean couldBeDamage(List<String> members) {
        long shared = members.stream().filter(config.members()::contains).count();
        return members.isEmpty()
                || ((members.size() == 1) == config.isAlone()
                        && members.size() <= config.members().size()
                        && shared >= config.members().size() - 1);
    }

    private static List<String> membersIn(LogEntryProto entry) {
        return entry.getConfigurationEntry().getPeersList().stream()
                .map(peer -> peer.getId().toStringUtf8())
                .sorted()
                .toList();
    }
}

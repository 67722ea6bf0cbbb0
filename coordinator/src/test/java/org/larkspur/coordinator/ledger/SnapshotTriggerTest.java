package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;

class SnapshotTriggerTest {
    /** The entries are void and pass through no log, so that nothing of their size is written. */
    @Test
    void halfAGibibyteOfEntriesBringsOnASnapshot(@TempDir Path folder) throws IOException {
        ByteString twoMebibytes =
                new LedgerEntry(-1, new Command.Confirm(), Map.of(Document.OUTPUTS, new byte[2 << 20])).encode();
        LedgerConfig config = new LedgerConfig(
                Coordinators.AUTHORITY.issueToCoordinator("coordinator-1", List.of("127.0.0.1")),
                folder,
                folder,
                Coordinators.freeAddress(),
                Map.of("coordinator-2", Coordinators.freeAddress()),
                Retention.STANDARD);
        try (Coordinators cluster = new Coordinators(folder, 1);
                HighWaterMark mark = new HighWaterMark(folder);
                RaftStorage storage = RaftStorage.newBuilder()
                        .setDirectory(folder.resolve("storage").toFile())
                        .setOption(RaftStorage.StartupOption.FORMAT)
                        .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                        .build();
                LedgerMachine machine = new LedgerMachine(config, new RecoveryGuard(mark))) {
            LedgerMachine running = cluster.leader().ledger.replica().machine();
            machine.initialize(running.getServer().join(), running.getGroupId(), storage);

            for (int index = 0; index < 256; index++) {
                assertThat(machine.wantsSnapshot()).isFalse();
                apply(machine, index, twoMebibytes);
            }

            assertThat(machine.wantsSnapshot()).isTrue();
            machine.takeSnapshot();
            assertThat(machine.wantsSnapshot()).isFalse();
        }
    }

    private static void apply(LedgerMachine machine, long index, ByteString entry) {
        var _ = machine.applyTransaction(TransactionContext.newBuilder()
                .setServerRole(RaftPeerRole.FOLLOWER)
                .setStateMachine(machine)
                .setLogEntry(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(index)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(entry))
                        .build())
                .build());
    }
}

package org.larkspur.coordinator.ledger.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.LedgerEntry;
import org.larkspur.coordinator.ledger.LedgerFiles;
import org.larkspur.coordinator.ledger.LedgerFolder;

/** Writes a ledger of format 3. The real files of a release are opened by {@code test_upgrade.py}. */
final class OldLedger {
    static final long TERM = 5;
    static final AnalystId ADA = new AnalystId("ada");
    static final long SNAPSHOT = 10;

    private final ByteArrayOutputStream pack = new ByteArrayOutputStream();
    private final List<PackedSnapshot.Row> rows = new ArrayList<>();
    private final List<LogEntryProto> log = new ArrayList<>();
    private long nextIndex = SNAPSHOT + 1;

    static Job completed(String name) {
        return new Job(new JobId(name), ADA, name, 1, 1, 2, Job.Outcome.COMPLETED, 3);
    }

    /** Large enough for a file, and then a piece for the database. */
    static List<String> outputsOf(String name) {
        return List.of(name.repeat(140_000), "end of " + name);
    }

    OldLedger withResults(String... names) {
        for (String name : names) {
            rows.add(new PackedSnapshot.Row(
                    completed(name),
                    Map.of(
                            Document.REQUEST,
                            List.of(append("script")),
                            Document.OUTPUTS,
                            outputsOf(name).stream().map(this::append).toList(),
                            Document.REPORT,
                            List.of(append("report"))),
                    0));
        }
        return this;
    }

    AttemptId accept(String name, String requestId) throws IOException {
        log(new Command.Accept(new JobId(name), ADA, requestId, 1), Map.of(Document.REQUEST, "script"));
        return new AttemptId(new JobId(name), 1);
    }

    void run(AttemptId attempt, long time) throws IOException {
        log(new Command.Start(attempt, time), Map.of());
        log(
                new Command.Extend(attempt),
                Map.of(Document.OUTPUTS, outputsOf(attempt.job().name()).getFirst()));
        complete(attempt, time);
    }

    void complete(AttemptId attempt, long time) throws IOException {
        log(
                new Command.Complete(attempt, time),
                Map.of(Document.OUTPUTS, outputsOf(attempt.job().name()).getLast(), Document.REPORT, "report"));
    }

    void loseAnEntry() {
        nextIndex++;
    }

    void log(Object command, Map<Document, String> attachments) throws IOException {
        SortedMap<Document, Integer> lengths = new TreeMap<>();
        attachments.forEach((document, text) -> lengths.put(document, text.length()));
        byte[] header = LedgerEntry.JSON.writeValueAsBytes(
                Map.of("term", TERM, "command", LedgerEntry.JSON.<JsonNode>valueToTree(command), "lengths", lengths));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new DataOutputStream(bytes).writeInt(header.length);
        bytes.write(header);
        lengths.keySet()
                .forEach(document -> bytes.writeBytes(attachments.get(document).getBytes(StandardCharsets.UTF_8)));
        log.add(LedgerFiles.entry(1, nextIndex++, false).toBuilder()
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.randomId().toByteString())
                        .setLogData(ByteString.copyFrom(bytes.toByteArray())))
                .build());
    }

    void writeTo(LedgerFolder folder) throws IOException {
        Files.write(Files.createDirectories(folder.snapshot()).resolve("pack-1"), pack.toByteArray());
        try (OutputStream out = new GZIPOutputStream(
                Files.newOutputStream(folder.snapshot().resolve("image-1-" + SNAPSHOT + ".json.gz")))) {
            LedgerEntry.JSON.writeValue(
                    out, Map.of("term", TERM, "rows", rows, "values", Map.of("site", new byte[] {7})));
        }
        if (!log.isEmpty()) {
            new LedgerFiles(folder).segment(log);
        }
    }

    private PackedSnapshot.Extent append(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        pack.writeBytes(bytes);
        return new PackedSnapshot.Extent("pack-1", pack.size() - bytes.length, bytes.length, Checksum.of(bytes));
    }
}

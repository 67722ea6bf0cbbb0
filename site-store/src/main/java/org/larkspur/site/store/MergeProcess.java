package org.larkspur.site.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes the segments that an append changes in a JVM of its own. Encoding a block takes about five times its cells, which for a wide
 * table is more than all the heap that the site has for its jobs.
 */
public final class MergeProcess {
    private static final String WRITTEN = "written ";
    private static final String FAILED = "failed ";

    /** So few cells fit in the heap that no job may use, and are written sooner than a JVM starts. */
    private static final long MOST_BYTES_IN_THE_SITE = 4 << 20;

    private static final long LEAST_HEAP_MIB = 768;
    private static final int BLOCKS_IN_THE_HEAP = 9;

    record Task(List<Segment> shared, List<String> old, List<String> fresh) {}

    private MergeProcess() {}

    /** As {@link TableWriter#extend}. */
    static TableId extend(SegmentList shared, MergedRows rest, TableDraft draft, Secret keySecret) throws IOException {
        List<TableFile> files = Stream.concat(rest.old().files().stream(), rest.fresh().files().stream())
                .toList();
        long blockBytes = Table.BLOCK_ROWS * files.getFirst().footer().rowBytes();
        if (blockBytes
                        * files.stream()
                                .mapToLong(file -> file.footer().blocks().count())
                                .sum()
                <= MOST_BYTES_IN_THE_SITE) {
            return TableWriter.extend(shared, rest, draft, keySecret);
        }
        new ObjectMapper()
                .writeValue(
                        taskFileIn(draft).toFile(),
                        new Task(shared.segments(), pathsOf(rest.old()), pathsOf(rest.fresh())));
        String report = run(draft, keySecret, Math.max(LEAST_HEAP_MIB, (BLOCKS_IN_THE_HEAP * blockBytes) >> 20));
        if (report.startsWith(WRITTEN)) {
            return new TableId(report.substring(WRITTEN.length()));
        } else if (!files.stream().allMatch(TableFile::isStillWhole)) {
            throw new IOException("a table is damaged, and will be rebuilt. Try again once the site is ready");
        }
        throw new IOException("the new rows could not be added: " + report.substring(FAILED.length()));
    }

    private static String run(TableDraft draft, Secret keySecret, long heapMib) throws IOException {
        Process child = ChildJvm.start(
                MergeProcess.class,
                List.of("-Xmx" + heapMib + "m", "--add-modules=jdk.incubator.vector"),
                List.of(draft.stem().toString(), keySecret.file().toString()),
                draft.stem());
        try (BufferedReader reports = child.inputReader(StandardCharsets.UTF_8)) {
            return reports.lines()
                    .filter(line -> line.startsWith(WRITTEN) || line.startsWith(FAILED))
                    .findFirst()
                    .orElse(FAILED + "the process that writes them was killed, or crashed");
        } finally {
            child.destroyForcibly().onExit().join();
        }
    }

    /** Takes the draft, which has the task, and the key secret's file. */
    public static void main(String[] arguments) {
        ChildJvm.dieWithTheSite();
        PrintStream reports = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        TableDraft draft = new TableDraft(Path.of(arguments[0]));
        try {
            Task task = new ObjectMapper().readValue(taskFileIn(draft).toFile(), Task.class);
            MergedRows rest = new MergedRows(rowsOf(task.old()), rowsOf(task.fresh()));
            reports.println(WRITTEN
                    + TableWriter.extend(new SegmentList(task.shared()), rest, draft, new Secret(Path.of(arguments[1])))
                            .hex());
        } catch (IOException | RuntimeException | VirtualMachineError e) {
            reports.println(FAILED + e);
        }
    }

    private static Path taskFileIn(TableDraft draft) {
        return draft.stem().resolve("task.json");
    }

    private static List<String> pathsOf(StoredRows rows) {
        return rows.files().stream().map(file -> file.path().toString()).toList();
    }

    private static StoredRows rowsOf(List<String> paths) throws IOException {
        List<TableFile> files = new ArrayList<>();
        for (String path : paths) {
            files.add(TableFile.map(Path.of(path)).orElseThrow(() -> new IOException(path + " cannot be read")));
        }
        return new StoredRows(files);
    }
}

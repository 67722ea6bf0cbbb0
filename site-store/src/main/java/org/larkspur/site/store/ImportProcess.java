package org.larkspur.site.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;

/**
 * Imports files in a JVM of its own. The readers' native memory is given back when it ends, and a file that crashes
 * them cannot take the site down.
 */
public final class ImportProcess {
    private static final String WRITTEN = "written ";
    private static final String REFUSED = "refused ";
    private static final String FAILED = "failed ";

    private ImportProcess() {}

    /**
     * @param isLinked whether each row must be another borrower's
     * @param knownNumbers if present, numbers that could be dates need a stated kind, except in these columns
     */
    record Task(Path source, Path schema, TableDraft draft, boolean isLinked, Optional<Set<String>> knownNumbers) {}

    record Written(
            TableId table,
            Map<String, String> currencies,
            boolean keepsDecimalComma,
            Map<String, Set<String>> absentRareValues) {}

    /**
     * @param rebuilds whether the rows are only to stand in for lost ones, so that no control total counts
     * @return each task's table, in order
     */
    static List<Written> run(List<Task> tasks, Path scratch, StoreSettings site, boolean rebuilds) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of(site.keyDigestSecret().file().toString(), site.currency(), Boolean.toString(rebuilds)));
        for (Task task : tasks) {
            if (task.knownNumbers().isPresent()) {
                new ObjectMapper()
                        .writeValue(
                                task.draft().knownNumbers().toFile(),
                                task.knownNumbers().get());
            }
            arguments.addAll(List.of(
                    task.source().toString(),
                    task.schema().toString(),
                    task.draft().stem().toString(),
                    Boolean.toString(task.isLinked())));
        }
        Process child = ChildJvm.start(ImportProcess.class, List.of("-Xmx768m"), arguments, scratch);
        try (BufferedReader reports = child.inputReader(StandardCharsets.UTF_8)) {
            List<Written> tables = new ArrayList<>();
            for (Task task : tasks) {
                tables.add(awaitReport(reports, task));
            }
            return tables;
        } finally {
            child.destroyForcibly().onExit().join();
        }
    }

    private static Written awaitReport(BufferedReader reports, Task task) throws IOException {
        for (String line = reports.readLine(); line != null; line = reports.readLine()) {
            if (line.startsWith(WRITTEN)) {
                return new ObjectMapper().readValue(line.substring(WRITTEN.length()), Written.class);
            } else if (line.startsWith(REFUSED)) {
                throw new ImportException(line.substring(REFUSED.length())).in(task.source());
            } else if (line.startsWith(FAILED)) {
                throw new IOException(task.source() + ": " + line.substring(FAILED.length()));
            }
        }
        throw new IOException(task.source() + ": the reader was killed, or crashed on this file");
    }

    /** Takes the key secret's file, the site's currency and whether it rebuilds, and then the parts of each {@link Task}. */
    public static void main(String[] arguments) {
        ChildJvm.dieWithTheSite();
        SourceFiles.expect(Path.of(arguments[3]));
        ObjectMapper json = new ObjectMapper();
        PrintStream reports = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        Secret keySecret = new Secret(Path.of(arguments[0]));
        try {
            for (int i = 3; i < arguments.length; i += 4) {
                SchemaFile schema = SchemaFile.read(Path.of(arguments[i + 1]), SchemaFile.NONE);
                TableDraft draft = new TableDraft(Path.of(arguments[i + 2]));
                RowSource opened = Boolean.parseBoolean(arguments[2])
                        ? SourceFiles.openToRebuild(Path.of(arguments[i]), schema)
                        : SourceFiles.open(Path.of(arguments[i]), schema);
                RowSource source = Boolean.parseBoolean(arguments[i + 3])
                        ? SourceFiles.onePerBorrower(opened, draft.scratch())
                        : opened;
                if (Files.exists(draft.knownNumbers())) {
                    source.requireKinds(
                            Set.of(json.readValue(draft.knownNumbers().toFile(), String[].class)));
                }
                TableId table = TableWriter.write(source, draft, keySecret);
                reports.println(WRITTEN
                        + json.writeValueAsString(new Written(
                                table,
                                source.currencies(arguments[1]),
                                source.showsDecimalCommaAmongCommas(),
                                source.absentRareValues())));
            }
        } catch (ImportException e) {
            reports.println(REFUSED + e.getMessage().replaceAll("\\R", " "));
        } catch (IOException e) {
            reports.println(FAILED + e);
        } catch (RuntimeException | VirtualMachineError | LinkageError e) {
            reports.println(FAILED + "the reader stopped with " + e.getClass().getName());
        }
    }
}

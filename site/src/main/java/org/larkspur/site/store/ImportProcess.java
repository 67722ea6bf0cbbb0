package org.larkspur.site.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SchemaFile;
import org.larkspur.site.source.SourceFiles;

/**
 * Imports files in a JVM of its own. The readers' native memory is given back when it ends, and a file that crashes
 * them cannot take the site down.
 */
public final class ImportProcess {
    private static final String WRITTEN = "written ";
    private static final String REFUSED = "refused ";
    private static final String FAILED = "failed ";

    private ImportProcess() {}

    record Task(Path source, Path schema, TableDraft draft) {}

    record Written(TableId table, Map<String, String> currencies, boolean keepsDecimalComma) {}

    /** @return each task's table, in order */
    static List<Written> run(List<Task> tasks, Path scratch, Secret keySecret) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms256m",
                "-Xmx768m",
                // With AVX-512 this intrinsic can make SHA-256 a hundred times slower (journal/0029).
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:DisableIntrinsic=_digestBase_implCompressMB",
                "-XX:+UseParallelGC",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + scratch.resolve("crash.log"),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                System.getProperty("java.class.path"),
                ImportProcess.class.getName(),
                keySecret.file().toString()));
        for (Task task : tasks) {
            command.addAll(List.of(
                    task.source().toString(),
                    task.schema().toString(),
                    task.draft().stem().toString()));
        }
        Process child = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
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

    /** Takes the key secret's file, and then a source, a schema and a draft for each table. */
    public static void main(String[] arguments) {
        Thread.ofPlatform().daemon().start(ImportProcess::dieWithTheSite);
        SourceFiles.expect(Path.of(arguments[1]));
        ObjectMapper json = new ObjectMapper();
        PrintStream reports = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        Secret keySecret = new Secret(Path.of(arguments[0]));
        try {
            for (int i = 1; i < arguments.length; i += 3) {
                RowSource source = SourceFiles.open(
                        Path.of(arguments[i]), SchemaFile.read(Path.of(arguments[i + 1]), SchemaFile.NONE));
                TableId table = TableWriter.write(source, new TableDraft(Path.of(arguments[i + 2])), keySecret);
                reports.println(WRITTEN
                        + json.writeValueAsString(
                                new Written(table, source.currencies(), source.showsDecimalCommaAmongCommas())));
            }
        } catch (ImportException e) {
            reports.println(REFUSED + e.getMessage().replaceAll("\\R", " "));
        } catch (IOException e) {
            reports.println(FAILED + e);
        } catch (RuntimeException | VirtualMachineError | LinkageError e) {
            reports.println(FAILED + "the reader stopped with " + e.getClass().getName());
        }
    }

    private static void dieWithTheSite() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}

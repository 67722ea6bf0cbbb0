package org.larkspur.cli.analyst;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.larkspur.algebra.Matrix;
import picocli.CommandLine.Option;

/** Saves outputs as CSV without a header, in digits that read back as the very same doubles. */
final class OutputFiles {
    @Option(
            names = {"-o", "--out"},
            paramLabel = "FOLDER",
            description = "Where each output goes, as <name>.csv. Default: here.")
    private Path folder = Path.of("");

    private final Set<String> saved = new HashSet<>();

    Path save(String name, Matrix value) throws IOException {
        Files.createDirectories(folder.toAbsolutePath());
        Path file = folder.resolve(freshFileName(name));
        try (Writer csv = Files.newBufferedWriter(file)) {
            for (int row = 0; row < value.rows(); row++) {
                for (int col = 0; col < value.cols(); col++) {
                    csv.write((col == 0 ? "" : ",") + value.get(row, col));
                }
                csv.write('\n');
            }
        }
        return file;
    }

    /** The script chooses the name, and someone else may have written the script: it must not choose the folder. */
    private String freshFileName(String output) {
        String stem = output.replaceAll("[/\\\\\\p{Cntrl}]", "_").replaceFirst("\\.csv$", "");
        String name = stem;
        for (int copy = 2; !saved.add(name); copy++) {
            name = stem + "-" + copy;
        }
        return name + ".csv";
    }
}

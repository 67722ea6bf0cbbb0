package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.cli.PrivateFile;

/** The coordinators' list of analysts. It holds each token's hash, so that reading it gives nobody access. */
public record TokenFile(Path file) {
    /** Returns each analyst's new token, which can never be shown again. */
    public SortedMap<String, String> issue(List<AnalystId> analysts) throws IOException {
        List<String> lines = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
        SortedMap<String, String> tokens = new TreeMap<>();
        for (AnalystId analyst : analysts) {
            String token = RandomSecrets.fresh();
            tokens.put(analyst.name(), token);
            lines.add(Sha256.hex(token) + " " + analyst.name());
        }
        write(lines);
        return tokens;
    }

    /** Returns how many tokens the analyst had. */
    public int revoke(AnalystId analyst) throws IOException {
        List<String> lines = Files.readAllLines(file);
        List<String> kept =
                lines.stream().filter(line -> !admits(line, analyst)).toList();
        write(kept);
        return lines.size() - kept.size();
    }

    /** Reads a line as the coordinators do. */
    private static boolean admits(String line, AnalystId analyst) {
        String[] fields = line.strip().split("\\s+", 2);
        return fields.length == 2 && !fields[0].startsWith("#") && fields[1].equals(analyst.name());
    }

    private void write(List<String> lines) throws IOException {
        PrivateFile.replace(file, lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
    }
}

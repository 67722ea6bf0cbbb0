package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The layout of one copy: files named after their first line, and the head as of the last orderly stop. */
record LogFolder(Path path) {
    private static final String SUFFIX = ".jsonl";
    private static final Pattern FILE_NAME = Pattern.compile("\\d{18}\\.jsonl");

    Path file(long firstSeq) {
        return path.resolve(String.format(Locale.ROOT, "%018d%s", firstSeq, SUFFIX));
    }

    /** Every file that a reader would take for part of the log, in name order. */
    List<Path> files() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    TreeSet<Long> firstSeqs() throws IOException {
        return files().stream()
                .map(file -> file.getFileName().toString())
                .filter(FILE_NAME.asMatchPredicate())
                .map(name -> Long.parseLong(name.replace(SUFFIX, "")))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    Path seal() {
        return path.resolve("head.seal");
    }

    /** The pieces between newlines. Bytes after the last newline are no line, and are left out. */
    static List<byte[]> split(byte[] content) {
        List<byte[]> pieces = new ArrayList<>();
        int start = 0;
        for (int i = 0; i < content.length; i++) {
            if (content[i] == '\n') {
                pieces.add(Arrays.copyOfRange(content, start, i));
                start = i + 1;
            }
        }
        return pieces;
    }
}

package org.larkspur.site.boundary;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The layout of one copy of the log, or of an archive: segments named after their first line, and the head as of the
 * last orderly stop. The first line of each segment holds the hash of the last line before it, and so seals it.
 */
record LogFolder(Path path) {
    private static final String SUFFIX = ".jsonl";
    static final String GZIP = ".gz";
    private static final Pattern FILE_NAME = Pattern.compile("\\d{18}\\.jsonl");

    Path file(long firstSeq) {
        return path.resolve(String.format(Locale.ROOT, "%018d%s", firstSeq, SUFFIX));
    }

    Path compressedFile(long firstSeq) {
        return Path.of(file(firstSeq) + GZIP);
    }

    /** Every file that a reader would take for part of the log, in name order. */
    List<Path> files() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.filter(file ->
                            file.toString().endsWith(SUFFIX) || file.toString().endsWith(SUFFIX + GZIP))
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

    /** Names a line that was not archived, and may have been lost with the segment after it. */
    Path wantedLine() {
        return path.resolve("line.wanted");
    }

    /** The file's lines as they were written, whether or not it is compressed. */
    static byte[] read(Path file) throws IOException {
        try (InputStream stored = Files.newInputStream(file);
                InputStream text = file.toString().endsWith(GZIP) ? new GZIPInputStream(stored) : stored) {
            return text.readAllBytes();
        }
    }

    static byte[] compress(byte[] content) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(compressed)) {
            gzip.write(content);
        }
        return compressed.toByteArray();
    }

    static boolean startsWith(byte[] content, byte[] beginning) {
        int common = Arrays.mismatch(content, beginning);
        return common < 0 || common == beginning.length;
    }

    static byte[] join(List<Line> lines) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (Line line : lines) {
            content.writeBytes(line.bytes());
            content.write('\n');
        }
        return content.toByteArray();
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

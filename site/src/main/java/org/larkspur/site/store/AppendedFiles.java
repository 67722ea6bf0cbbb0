package org.larkspur.site.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.larkspur.algebra.Sha256;
import org.larkspur.ingest.SourceFiles;

/**
 * Hashes of the files without keys that a site has appended. They show a repeated append even after its rows were corrected or moved. A
 * file is known by its cells, in case it is exported again, and by its bytes, in case the dataset's levels have changed since.
 */
final class AppendedFiles {
    private static final int HASHES_REMEMBERED = 1000;

    private final List<String> hashes;

    /** @param earlier newest first */
    AppendedFiles(List<String> earlier) {
        hashes = new ArrayList<>(earlier);
    }

    /**
     * @param source a file, or a folder of parts
     * @return whether it was appended to that dataset before
     */
    boolean note(Publication.Part added, Path source) throws IOException {
        List<String> own = List.of(
                added.dataset() + " " + Sha256.hex(added.table().hex()), added.dataset() + " " + hashOf(source));
        boolean known = hashes.removeAll(own);
        hashes.addAll(0, own);
        return known;
    }

    List<String> hashes() {
        return hashes.stream().limit(HASHES_REMEMBERED).toList();
    }

    private static String hashOf(Path source) throws IOException {
        try (DigestOutputStream out = new DigestOutputStream(OutputStream.nullOutputStream(), Sha256.begin())) {
            for (Path file : SourceFiles.partsOf(source)) {
                Files.copy(file, out);
            }
            return HexFormat.of().formatHex(out.getMessageDigest().digest());
        }
    }
}

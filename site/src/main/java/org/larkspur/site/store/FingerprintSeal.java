package org.larkspur.site.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.source.ImportException;

/**
 * A checksum beside the fingerprints of a table. Once the table is no longer served, nothing else can tell whether they are
 * sound, and rule 7 would let a small change through if it compared damaged ones.
 */
record FingerprintSeal(Path fingerprints) {
    /** Call it only when the fingerprints are known to be sound. */
    void write() throws IOException {
        Durable.write(checksumFile(), checksum());
    }

    /**
     * Whether the fingerprints can be compared with. They cannot if they are lost, and the owner has said so.
     *
     * @throws ImportException if they are lost or damaged, and the owner has not
     */
    boolean vouchesFor(DatasetName dataset) throws IOException {
        if (Files.exists(fingerprints)) {
            // Without a checksum, comparing with them is still safer than doing without.
            if (Files.notExists(checksumFile())) {
                write();
            }
            if (Arrays.equals(Files.readAllBytes(checksumFile()), checksum())) {
                return true;
            }
        }
        if (Files.exists(waiver())) {
            return false;
        }
        throw new ImportException(
                "%s is lost or damaged, so dataset '%s' cannot be compared with one of its earlier versions. Restore it and %s from a backup. To publish without that comparison, make an empty file %s"
                        .formatted(fingerprints, dataset, checksumFile().getFileName(), waiver()));
    }

    List<Path> files() {
        return List.of(fingerprints, checksumFile(), waiver());
    }

    private byte[] checksum() throws IOException {
        try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(fingerprints), new CRC32C())) {
            long bytes = in.transferTo(OutputStream.nullOutputStream());
            return (in.getChecksum().getValue() + " " + bytes + "\n").getBytes(StandardCharsets.US_ASCII);
        }
    }

    private Path checksumFile() {
        return Path.of(fingerprints + ".sum");
    }

    private Path waiver() {
        return Path.of(fingerprints + ".lost");
    }
}

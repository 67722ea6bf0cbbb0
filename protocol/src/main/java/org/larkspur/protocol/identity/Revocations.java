package org.larkspur.protocol.identity;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificates on every revocation list that a node has seen, so that a list which is put back or deleted admits nobody again.
 * Each is an empty file in the node's {@code mark_dir}, named after its serial number.
 */
public final class Revocations {
    private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);

    private final Path authorityFile;
    private final Path folder;
    private final Set<BigInteger> saved = new HashSet<>();
    private final Set<BigInteger> seen = new HashSet<>();
    private final Trust trust;
    private String trouble = "";

    /** @throws IOException if the list, or the record of earlier ones, cannot be read */
    public Revocations(Path authorityFile, Path markFolder) throws IOException {
        this.authorityFile = authorityFile;
        this.folder = markFolder.resolve("revoked");
        if (!Files.notExists(folder)) {
            try (Stream<Path> files = Files.list(folder)) {
                files.map(file -> file.getFileName().toString())
                        .filter(name -> name.matches("\\p{XDigit}+"))
                        .forEach(name -> saved.add(new BigInteger(name, 16)));
            }
        }
        Trust listed = Trust.load(authorityFile);
        seen.addAll(saved);
        seen.addAll(listed.revoked());
        this.trust = new Trust(listed.authority(), seen);
        if (!trust.equals(listed)) {
            LOG.warn(
                    "{} is old or missing. The certificates on earlier lists stay revoked",
                    authorityFile.resolveSibling(Trust.REVOKED_FILE));
        }
        readAndSave();
    }

    /** As it was when this was made. */
    public Trust trust() {
        return trust;
    }

    /** Whether the list now has a certificate that {@link #trust} accepts. A list that is half written, or wrong, changes nothing. */
    public boolean haveGrown() {
        readAndSave();
        return seen.size() > trust.revoked().size();
    }

    /** A full disk must not delay a revocation, so what cannot be saved counts all the same, and is tried again. */
    private void readAndSave() {
        try {
            seen.addAll(Trust.load(authorityFile).revoked());
            for (BigInteger serial : seen) {
                if (!saved.contains(serial)) {
                    Durable.write(Durable.createFolder(folder).resolve(serial.toString(16)), new byte[0]);
                    saved.add(serial);
                }
            }
            trouble = "";
        } catch (IOException e) {
            if (!e.toString().equals(trouble)) {
                LOG.error("the revocation list cannot be read, or cannot be noted in {}: {}", folder, e.toString());
            }
            trouble = e.toString();
        }
    }
}

package org.larkspur.site.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.larkspur.protocol.disk.Durable;

/**
 * The highest term of any leader that this site has heard. It is kept off the state disk, so that not even a site that
 * has lost its disk serves a deposed leader.
 */
final class Fence {
    private final Path file;
    private volatile long term;

    Fence(Path markFolder) throws IOException {
        this.file = Durable.createFolder(markFolder).resolve("fence");
        try {
            this.term =
                    Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
        } catch (NumberFormatException e) {
            throw new IOException(file + " is damaged: it should hold the term of the coordinators' leader", e);
        }
    }

    long term() {
        return term;
    }

    /** @return whether the term is new, in which case it is on disk by now */
    synchronized boolean raise(long heard) {
        if (heard <= term) {
            return false;
        }
        try {
            Durable.write(file, (heard + "\n").getBytes(StandardCharsets.US_ASCII));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        term = heard;
        return true;
    }
}

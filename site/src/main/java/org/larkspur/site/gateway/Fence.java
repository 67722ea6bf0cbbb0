package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest term of any leader that this site has heard. It is kept off the state disk, so that not even a site that
 * has lost its disk serves a deposed leader.
 */
final class Fence {
    private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

    /** The session must end, so that its leader sends again whatever it has sent. */
    static final class NotStored extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Path file;
    private volatile long term;
    private volatile boolean failing;

    Fence(Path markFolder) throws IOException {
        this.file = Durable.createFolder(markFolder).resolve("fence");
        try {
            this.term =
                    Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
        } catch (NumberFormatException | CharacterCodingException e) {
            throw new IOException(
                    file
                            + " is damaged: it should hold the term of the coordinators' leader. Remove it, and the leader will name its term again",
                    e);
        }
    }

    long term() {
        return term;
    }

    /** Whether the last new term could not be stored, so that its leader is not followed. */
    boolean failing() {
        return failing;
    }

    /** @return whether the term is new, in which case it is on disk by now */
    synchronized boolean raise(long heard) {
        if (heard <= term) {
            return false;
        }
        try {
            Durable.write(file, (heard + "\n").getBytes(StandardCharsets.US_ASCII));
        } catch (IOException e) {
            if (!failing) {
                LOG.error("The new leader is not served until {} can be written: {}", file, e.toString());
            }
            failing = true;
            throw new NotStored();
        }
        failing = false;
        term = heard;
        return true;
    }
}

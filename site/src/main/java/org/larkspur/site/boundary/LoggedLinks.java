package org.larkspur.site.boundary;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds in a boundary log the sites with which it records an opt-in to link. */
public final class LoggedLinks {
    private static final Logger LOG = LoggerFactory.getLogger(LoggedLinks.class);

    private LoggedLinks() {}

    /** A segment that cannot be read is passed over. */
    public static Set<SiteId> peersIn(Path logFolder) throws IOException {
        Set<SiteId> peers = new TreeSet<>();
        for (Path segment : new LogFolder(logFolder).files()) {
            try {
                for (byte[] line : LogFolder.split(LogFolder.read(segment))) {
                    if (new String(line, StandardCharsets.ISO_8859_1)
                            .contains(",\"what\":\"" + Release.LINK_OPT_IN + '"')) {
                        peers.add(new SiteId(
                                JsonFile.parse(line, JsonNode.class).path("to").asText()));
                    }
                }
            } catch (IOException | IllegalArgumentException e) {
                LOG.warn("The links in {} are not known: {}", segment, e.toString());
            }
        }
        return peers;
    }
}

package org.larkspur.site.scan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The size of a core's second-level cache, in which a tile must stay while every consumer goes over it. */
final class L2Cache {
    private static final Path DESCRIPTION = Path.of("/sys/devices/system/cpu/cpu0/cache/index2");
    private static final long ASSUMED_BYTES = 1 << 20;

    private L2Cache() {}

    /** What Linux says, and a middling size elsewhere. */
    static long bytes() {
        try {
            String level = Files.readString(DESCRIPTION.resolve("level")).strip();
            String size = Files.readString(DESCRIPTION.resolve("size")).strip();
            return level.equals("2") && size.matches("\\d{1,9}K")
                    ? 1024 * Long.parseLong(size.substring(0, size.length() - 1))
                    : ASSUMED_BYTES;
        } catch (IOException e) {
            return ASSUMED_BYTES;
        }
    }
}

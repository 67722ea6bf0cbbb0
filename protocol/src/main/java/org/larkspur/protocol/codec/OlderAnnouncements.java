package org.larkspur.protocol.codec;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.larkspur.algebra.id.DataVersion;

/**
 * The announcements that last came on one link with a pin. Each end keeps one of these, in step with the other's, so that
 * the jobs that a new leader resumes at an older version do not each bring its catalog. Not for several threads.
 */
public final class OlderAnnouncements<T> {
    private static final int MOST = 8;

    private final SequencedMap<DataVersion, T> byVersion = new LinkedHashMap<>();

    public Optional<T> find(DataVersion version) {
        return Optional.ofNullable(byVersion.get(version));
    }

    public void add(DataVersion version, T announcement) {
        byVersion.putLast(version, announcement);
        if (byVersion.size() > MOST) {
            byVersion.pollFirstEntry();
        }
    }
}

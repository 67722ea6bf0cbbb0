package org.larkspur.site.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.site.disk.Durable;
import org.larkspur.site.store.DamageMark;

/**
 * The attempts that had been given unverified answers when corruption was last found. The site rebuilds its store, and could
 * serve them again, but what they have computed so far may be wrong. So the list is kept off the state disk.
 *
 * <p>A site may also die before it finds the corruption, and then finds it as it starts. It no longer knows whom it has answered,
 * so every attempt counts as spoiled until the leader has named those that are running.
 */
final class TaintedAttempts {
    /** An attempt that was not told within so many later ones has long ended. */
    private static final int MOST_ATTEMPTS = 1 << 15;

    private final Path file;
    private final SequencedSet<String> names = new LinkedHashSet<>();
    private final DamageMark damage;
    private boolean awaitsNames;

    /** @param lastRelease before this start */
    TaintedAttempts(Path markFolder, DamageMark damage, Instant lastRelease) throws IOException {
        this.damage = damage;
        awaitsNames = damage.mayBeOlderThan(lastRelease);
        if (!awaitsNames) {
            damage.clear();
        }
        this.file = Durable.createFolder(markFolder).resolve("spoiled");
        if (Files.exists(file)) {
            names.addAll(Files.readAllLines(file));
        }
    }

    boolean contains(AttemptId attempt) {
        return awaitsNames || (!names.isEmpty() && names.contains(attempt.toString()));
    }

    boolean awaitsNames() {
        return awaitsNames;
    }

    /** @param survivors all the attempts from before the start that can still come back */
    void name(List<AttemptId> survivors) {
        addAll(survivors);
        try {
            damage.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        awaitsNames = false;
    }

    void addAll(List<AttemptId> attempts) {
        SequencedSet<String> all = new LinkedHashSet<>(names);
        if (!all.addAll(attempts.stream().map(AttemptId::toString).toList())) {
            return;
        }
        while (all.size() > MOST_ATTEMPTS) {
            all.removeFirst();
        }
        try {
            Durable.write(file, String.join("\n", all).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        names.clear();
        names.addAll(all);
    }
}

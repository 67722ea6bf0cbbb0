package org.larkspur.testing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** No test can cut the power. This tells instead which files and folders were synced, by the JVM's flight recorder. */
public final class Syncs {
    private static final String SYNC = "jdk.FileForce";

    public interface Action {
        void run() throws Exception;
    }

    private Syncs() {}

    /** Those that any thread synced through a channel, under the names that they were opened by. */
    public static List<Path> during(Action action) throws Exception {
        Path events = Files.createTempFile("syncs", ".jfr");
        try (Recording recording = new Recording()) {
            recording.enable(SYNC).withoutThreshold().withoutStackTrace();
            recording.start();
            action.run();
            recording.stop();
            recording.dump(events);
            // Every recording also gets JUnit's events, about the tests that end meanwhile.
            return RecordingFile.readAllEvents(events).stream()
                    .filter(event -> event.getEventType().getName().equals(SYNC))
                    .map(event -> event.getString("path"))
                    .filter(Objects::nonNull)
                    .map(Path::of)
                    .toList();
        } finally {
            Files.delete(events);
        }
    }
}

package org.larkspur.testing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** No test can cut the power. This tells instead which files and folders were synced, by the JVM's flight recorder. */
public final class Syncs {

    public interface Action {
        void run() throws Exception;
    }

    private Syncs() {}

    /** Those that any thread synced through a channel, under the names that they were opened by. */
    public static List<Path> during(Action action) throws Exception {
        Path events = Files.createTempFile("syncs", ".jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            recording.start();
            action.run();
            recording.stop();
            recording.dump(events);
            return RecordingFile.readAllEvents(events).stream()
                    .map(event -> event.getString("path"))
                    .filter(Objects::nonNull)
                    .map(Path::of)
                    .toList();
        } finally {
            Files.delete(events);
        }
    }
}

package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import org.larkspur.cli.Installation;

/**
 * Has {@code bin/larkspur} replace itself with a node once this process ends. Java cannot do that, and a node left as
 * its child would not get the signals that a service manager sends.
 */
final class ExecHandoff {
    private ExecHandoff() {}

    static void to(List<String> command) throws IOException {
        Files.writeString(
                Installation.handover(),
                command.stream().map(word -> word + '\0').collect(Collectors.joining()));
    }
}

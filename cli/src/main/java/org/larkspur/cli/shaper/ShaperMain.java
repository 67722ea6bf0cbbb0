package org.larkspur.cli.shaper;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.cli.Json;

/** The shaper's process. Its one argument is a {@link Network} as a JSON file. */
public final class ShaperMain {
    private ShaperMain() {}

    public static void main(String[] args) throws IOException {
        // A shaper with one dead thread would look alive, and so would never be started again.
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Network network = Json.read(Path.of(args[0]), Network.class);
        new ControlPort(network).serve(new Shaper(network));
    }
}

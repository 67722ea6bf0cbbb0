package org.larkspur.site.store;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a JVM that writes tables for the site, and ends when the site does. */
final class ChildJvm {
    private ChildJvm() {}

    static Process start(Class<?> main, List<String> flags, List<String> arguments, Path scratch) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms256m",
                // With AVX-512 this intrinsic can make SHA-256 a hundred times slower (journal/0029).
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:DisableIntrinsic=_digestBase_implCompressMB",
                "-XX:+UseParallelGC",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + scratch.resolve("crash.log"),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(flags);
        command.add(main.getName());
        command.addAll(arguments);
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** For the child to call first. */
    static void dieWithTheSite() {
        Thread.ofPlatform().daemon().start(ChildJvm::haltAtEndOfInput);
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}

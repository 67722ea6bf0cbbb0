package org.larkspur.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where {@code bin/larkspur} found this program: a checkout or an unpacked archive. */
public final class Installation {
    private Installation() {}

    public static Path home() {
        return property("larkspur.home");
    }

    /** A module's jar. Its manifest names the module's dependencies and no others, so it is a whole class path. */
    public static Path jar(String module) throws IOException {
        try (var jars = Files.newDirectoryStream(property("larkspur.lib"), "larkspur-" + module + "-[0-9]*.jar")) {
            return jars.iterator().next();
        }
    }

    /** Spark and {@code site-spark}, laid out as Spark's home. A checkout builds them when they are first needed. */
    public static Path spark() throws IOException {
        Path spark = property("larkspur.lib").resolve("spark");
        Path builder = home().resolve("bin/build-spark");
        if (Files.isDirectory(spark)) {
            return spark;
        } else if (!Files.exists(builder)) {
            throw new CommandFailure("this archive has no Spark; build one with 'bin/package --spark'");
        }
        Process build = new ProcessBuilder(builder.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String built = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (build.onExit().join().exitValue() != 0) {
            throw new CommandFailure("Spark could not be built");
        }
        return Path.of(built);
    }

    /** A file for the command that the launcher is to run in this one's place. */
    public static Path handover() {
        return property("larkspur.handover");
    }

    public static Path java() {
        return Path.of(System.getProperty("java.home"), "bin", "java");
    }

    private static Path property(String name) {
        String value = System.getProperty(name);
        if (value == null) {
            throw new CommandFailure("start this command through bin/larkspur");
        }
        return Path.of(value);
    }
}

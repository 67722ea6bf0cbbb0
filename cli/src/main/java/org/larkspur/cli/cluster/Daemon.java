package org.larkspur.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.cli.PrivateFile;

/** A process that outlives the command that started it, and is found again through its folder. */
record Daemon(RunFolder.Node folder) {
    private static final int QUOTED_LINES = 15;

    /** On fewer, the nodes' warm-up takes minutes, which is more than it saves their first jobs. */
    private static final int FEWEST_CORES_TO_WARM_UP = 8;

    Process start(List<String> command) throws IOException {
        List<String> detached = new ArrayList<>(List.of(isOnPath("setsid") ? "setsid" : "nohup"));
        detached.addAll(command);
        ProcessBuilder builder = new ProcessBuilder(detached)
                .directory(folder.root().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.output().toFile()));
        // By default glibc keeps up to eight heaps for each core, and gives little of them back.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        if (Runtime.getRuntime().availableProcessors() < FEWEST_CORES_TO_WARM_UP) {
            builder.environment().putIfAbsent("LARKSPUR_WARM_UP", "off");
        }
        Process process = builder.start();
        PrivateFile.replace(folder.pid(), process.pid() + "\n");
        return process;
    }

    /** Of the last start, whether or not it still runs, or 0 if there was none. */
    long pid() throws IOException {
        return Files.exists(folder.pid())
                ? Long.parseLong(Files.readString(folder.pid()).strip())
                : 0;
    }

    /** An id alone proves nothing: it may be a zombie's, or a stranger's since a reboot. */
    Optional<ProcessHandle> process() throws IOException {
        long pid = pid();
        return pid == 0 ? Optional.empty() : ProcessHandle.of(pid).filter(this::isOurs);
    }

    /** The process that a Spark worker has started to scan, if there is one at the moment. */
    Optional<ProcessHandle> scanner() throws IOException {
        return process().stream()
                .flatMap(ProcessHandle::children)
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .max(Comparator.comparing(child -> child.info().startInstant().orElse(Instant.MIN)));
    }

    /** The worker's own id while it has no such process. */
    long scannerPid() throws IOException {
        return scanner().map(ProcessHandle::pid).orElse(pid());
    }

    /** The process and all that it has started. */
    List<ProcessHandle> family() throws IOException {
        return process().stream()
                .flatMap(head -> Stream.concat(Stream.of(head), head.descendants()))
                .toList();
    }

    /** To its peers, a process that is stopped is one whose links are silent. */
    void setStopped(boolean stopped) throws IOException, InterruptedException {
        for (ProcessHandle member : family()) {
            new ProcessBuilder("sh", "-c", "kill " + (stopped ? "-STOP " : "-CONT ") + member.pid())
                    .start()
                    .waitFor();
        }
    }

    boolean isRunning() throws IOException {
        return process().isPresent();
    }

    private boolean isOurs(ProcessHandle process) {
        return process.info().commandLine().orElse("").contains(folder.config().toString());
    }

    /** Why it stopped: its own one-line error if it left one, or else the end of what it wrote. */
    String lastError() throws IOException {
        List<String> lines = new String(Files.readAllBytes(folder.output()), StandardCharsets.UTF_8)
                .lines()
                .toList();
        List<String> tail = lines.subList(Math.max(0, lines.size() - QUOTED_LINES), lines.size());
        return tail.reversed().stream()
                .filter(line -> line.startsWith("error: "))
                .map(line -> line.substring("error: ".length()))
                .findFirst()
                .orElse(folder.output() + " ends with\n" + String.join("\n", tail));
    }

    private static boolean isOnPath(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}

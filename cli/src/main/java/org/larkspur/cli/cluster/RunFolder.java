package org.larkspur.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Where a local cluster keeps what. */
public record RunFolder(Path root) {
    /** Processes are recognised by the paths in their command lines, so one folder must have one spelling. */
    public RunFolder {
        try {
            root = root.toFile().getCanonicalFile().toPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One process's folder. Only {@link #state} stands for the disk that a node can lose. */
    record Node(Path root) {
        Path state() {
            return root.resolve("state");
        }

        Path boundaryLog() {
            return state().resolve("boundary-log");
        }

        Path boundaryLogCopy() {
            return root.resolve("boundary-log-copy");
        }

        Path marks() {
            return root.resolve("marks");
        }

        Path keys() {
            return root.resolve("keys");
        }

        Path siteSecret() {
            return keys().resolve("site.secret");
        }

        Path keyDigestSecret() {
            return keys().resolve("key-digest.secret");
        }

        Path workersSecret() {
            return keys().resolve("workers.secret");
        }

        Path workersConfig() {
            return root.resolve("workers.json");
        }

        /** Spark's own files, and the logs of the processes that it starts. */
        Path scratch() {
            return root.resolve("scratch");
        }

        Path tokens() {
            return keys().resolve("tokens.sha256");
        }

        Path policy() {
            return root.resolve("policy.json");
        }

        Path config() {
            return root.resolve("config.json");
        }

        /** The files of a site's first version. */
        Path source() {
            return root.resolve("source");
        }

        Path output() {
            return root.resolve("output.log");
        }

        Path pid() {
            return root.resolve("pid");
        }
    }

    Node node(String name) {
        return new Node(nodes().resolve(name));
    }

    Node shaper() {
        return new Node(root.resolve("shaper"));
    }

    Node manifestUpdater() {
        return new Node(root.resolve("manifest-updater"));
    }

    Path nodes() {
        return root.resolve("nodes");
    }

    Path generated() {
        return nodes().resolve(".generated");
    }

    Path manifest() {
        return root.resolve("cluster.json");
    }

    Path layout() {
        return root.resolve("layout.json");
    }

    Path authority() {
        return root.resolve("ca.pem");
    }

    /** Present until {@code cluster up} has succeeded once. While it is, only {@link SignsOfUse} make the nodes worth keeping. */
    Path unfinished() {
        return root.resolve(".unfinished");
    }

    /** Waits for any other command on this folder to end. Closing the channel lets the next one in. */
    FileChannel lock() throws IOException {
        FileChannel channel =
                FileChannel.open(root.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }
}

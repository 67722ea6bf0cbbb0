package org.larkspur.protocol.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * Keeps other users out of a node's folder, and so away from all that is in it, whichever library or release wrote that and
 * under whatever umask. It makes the folder if need be, and only ever takes permissions away.
 */
public final class PrivateFolder {
    private static final String MODE = "unix:mode";
    private static final int PERMISSIONS = 07777;
    private static final int GROUP = 070;
    private static final int OTHERS = 07;

    private PrivateFolder() {}

    public static Path forOwner(Path folder) throws IOException {
        return without(GROUP | OTHERS, folder);
    }

    /**
     * For a boundary log and its archives, which an auditor may read as a member of their group. They hold no data, so a folder
     * that cannot be closed, as on many a network share, is used as it is.
     */
    public static Path forOwnerAndGroup(Path folder) throws IOException {
        Durable.createFolder(folder);
        try {
            return without(OTHERS, folder);
        } catch (IOException _) {
            return folder;
        }
    }

    /** A node that runs as root could close these, and would break the machine. A new tmpfs has their mode, and may be closed. */
    static boolean isForAllUsers(Path folder) throws IOException {
        return Set.of("/", "/tmp", "/var/tmp", "/dev/shm")
                .contains(folder.toRealPath().toString());
    }

    private static Path without(int denied, Path folder) throws IOException {
        int mode = (int) Files.getAttribute(Durable.createFolder(folder), MODE) & PERMISSIONS;
        if (isForAllUsers(folder)) {
            throw new IOException(folder + " is for all users to share. Name a folder of the node's own");
        }
        if ((mode & denied) != 0) {
            try {
                Files.setAttribute(folder, MODE, mode & ~denied);
            } catch (IOException e) {
                // An owner who lets the node in through a group has chosen that group.
                if ((mode & OTHERS) != 0) {
                    throw new IOException(
                            "every user can enter %s, and the node cannot change that. Give it to the node's user, or run chmod o-rwx on it"
                                    .formatted(folder),
                            e);
                }
            }
        }
        return folder;
    }
}

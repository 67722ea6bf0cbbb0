package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;

/**
 * The one place for files that are made from rows and can be made again, such as sorted borrowers and certified groups. Each count of
 * erasures has its own folder, so whatever an erased version gave is deleted whole, even if it is written late or an old disk returns.
 */
record DerivedFiles(Path root) {
    private static final int MOST_TRIES = 20;

    DerivedFiles(StoreSettings settings) {
        this(settings.folder().resolve("derived"));
    }

    Path of(DataVersion version) {
        return root.resolve(Long.toString(version.erasures()));
    }

    /** A link that began before the erasure may still be writing. */
    void keepOnly(DataVersion current) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                OrphanedFiles.delete(root, Set.of(of(current)));
                return;
            } catch (DirectoryNotEmptyException | NoSuchFileException changedMeanwhile) {
                if (tries == MOST_TRIES) {
                    throw changedMeanwhile;
                }
            }
        }
    }
}

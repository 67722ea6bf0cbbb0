package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.larkspur.cli.DataFile;
import org.larkspur.cli.DefaultPolicy;
import org.larkspur.cli.generate.DataFolder;
import org.larkspur.cli.generate.FileFormat;
import org.larkspur.cli.generate.Keys;
import org.larkspur.cli.generate.LoanBook;
import org.larkspur.site.policy.SitePolicy;

/** Where a new cluster's data comes from. As text it is the options that say so. */
public sealed interface DataOrigin {
    /** @param scratch where files may be made */
    List<DataFile> files(Path scratch) throws IOException;

    default SitePolicy defaultPolicy() {
        return DefaultPolicy.of(this instanceof Generated);
    }

    record Folder(Path data) implements DataOrigin {
        public Folder {
            data = data.toAbsolutePath().normalize();
        }

        @Override
        public List<DataFile> files(Path scratch) throws IOException {
            return DataFile.inDataFolder(data);
        }

        @Override
        public String toString() {
            return "--data " + data;
        }
    }

    record Generated(long rows, Keys keys) implements DataOrigin {
        static final String OPTION = "--rows ";
        private static final long SEED = 1;

        @Override
        public List<DataFile> files(Path scratch) throws IOException {
            new DataFolder(new LoanBook(rows, SEED, keys), FileFormat.PARQUET).write(scratch);
            return DataFile.inDataFolder(scratch);
        }

        @Override
        public String toString() {
            return OPTION + rows;
        }
    }
}

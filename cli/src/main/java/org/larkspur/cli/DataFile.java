package org.larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.SourceFiles;

/** One site's part of one dataset: {@code DATA/<site>/<dataset>.parquet} or {@code .csv}. */
public record DataFile(String site, String dataset, Path path) {
    public static List<DataFile> inSiteFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new CommandFailure(Exit.USAGE, folder + " is not a folder");
        }
        try {
            String site = folder.getFileName().toString();
            return SourceFiles.in(folder).entrySet().stream()
                    .map(file -> new DataFile(site, file.getKey().name(), file.getValue()))
                    .toList();
        } catch (ImportException refused) {
            throw new CommandFailure(refused.getMessage());
        }
    }

    /** Every folder in {@code data} is a site. */
    public static List<DataFile> inDataFolder(Path data) throws IOException {
        if (!Files.isDirectory(data)) {
            throw new CommandFailure(Exit.USAGE, data + " is not a folder");
        }
        List<DataFile> files = new ArrayList<>();
        for (Path site : Folders.list(data)) {
            if (Files.isDirectory(site)) {
                files.addAll(inSiteFolder(site));
            }
        }
        if (files.isEmpty()) {
            throw new CommandFailure(data + " holds no sites: the files belong in <site>/<dataset>.parquet or .csv");
        }
        return files;
    }
}

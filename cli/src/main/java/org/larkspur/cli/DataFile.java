package org.larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** One site's part of one dataset: {@code DATA/<site>/<dataset>.parquet} or {@code .csv}. */
public record DataFile(String site, String dataset, Path path) {
    private static final Pattern EXTENSION = Pattern.compile("\\.(parquet|csv)$");

    public static List<DataFile> inSiteFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new CommandFailure(Exit.USAGE, folder + " is not a folder");
        }
        List<DataFile> files = new ArrayList<>();
        for (Path file : Folders.list(folder)) {
            String name = file.getFileName().toString();
            String dataset = EXTENSION.matcher(name).replaceFirst("");
            if (!dataset.equals(name)) {
                files.add(new DataFile(folder.getFileName().toString(), dataset, file));
            }
        }
        if (files.isEmpty()) {
            throw new CommandFailure(folder + " holds no <dataset>.parquet or <dataset>.csv file");
        }
        return files;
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

    public boolean isParquet() {
        return path.toString().endsWith(".parquet");
    }
}

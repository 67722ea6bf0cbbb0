package org.larkspur.cli.generate;

/** The formats that a site imports. */
public enum FileFormat {
    // Small row groups, because a writer and a reader each hold a whole one of 400 columns in memory.
    PARQUET("parquet", "FORMAT parquet, ROW_GROUP_SIZE 16384, DICTIONARY_SIZE_LIMIT 256"),
    CSV("csv", "FORMAT csv, HEADER");

    final String extension;
    final String copyOptions;

    FileFormat(String extension, String copyOptions) {
        this.extension = extension;
        this.copyOptions = copyOptions;
    }
}

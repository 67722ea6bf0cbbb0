package org.larkspur.site.source;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Refuses a part whose name or place says that it is a copy. Unlike {@link PartContents}, this finds one that was edited since. */
final class PartNames {
    /** What may follow a part's name in that of another part: part-1 and part-10, or Hive's 000000_0_copy_1. */
    private static final Pattern NEXT_PART = Pattern.compile("\\d.*|\\p{XDigit}+|_copy_\\d+");

    private PartNames() {}

    /** @param parts relative to the folder */
    static void requireNoCopy(Path folder, List<Path> parts) throws IOException {
        Map<String, Path> stems = new HashMap<>();
        parts.forEach(part -> stems.putIfAbsent(DataFiles.stem(part.toString()), part));
        Map<Path, Path> targets = new HashMap<>();
        for (Path part : parts) {
            if (DataFiles.foldersOf(part).anyMatch(StrayFiles::isBackup)) {
                throw new ImportException("by its folder's name it is a copy. Move it away, or rename that").in(part);
            }
            if (part.getNameCount() != parts.getFirst().getNameCount()) {
                throw new ImportException(
                        "%s and %s lie at different depths, so one may be a copy. Move it away, or put them side by side"
                                .formatted(parts.getFirst(), part));
            }
            Path twin = targets.putIfAbsent(folder.resolve(part).toRealPath(), part);
            if (twin != null) {
                throw new ImportException(
                        "%s and %s are one file, through a link. Move the link away".formatted(twin, part));
            }
            requireOwnName(part, stems);
        }
        if (!SchemaFile.isIn(folder.toAbsolutePath().getParent(), SourceFiles.nameOf(folder))) {
            requireAllNumberedOrNone(parts);
        }
    }

    /** Words after another part's name make a copy's, as in "part-1 (2)". So do words before a numbered one, as in "Copy of part-1". */
    private static void requireOwnName(Path part, Map<String, Path> stems) throws ImportException {
        String above = part.getParent() == null
                ? ""
                : part.getParent() + part.getFileSystem().getSeparator();
        String name = SourceFiles.nameOf(part);
        for (int start = 0;
                start < name.length() && (start == 0 || !Character.isDigit(name.charAt(start - 1)));
                start++) {
            for (int end = start + 1; end <= name.length(); end++) {
                Path original = stems.getOrDefault(above + name.substring(start, end), part);
                if (!original.equals(part)
                        && (start == 0 || isNumbered(original))
                        && !NEXT_PART.matcher(name.substring(end)).matches()) {
                    throw new ImportException("by its name it is a copy of " + original
                                    + ". Move it away or, if it has other rows, give each a number of its own")
                            .in(part);
                }
            }
        }
    }

    /** For a folder without a schema, where loans.csv beside part-1.csv may be all the parts in one. */
    private static void requireAllNumberedOrNone(List<Path> parts) throws ImportException {
        Optional<Path> odd = parts.stream().filter(part -> !isNumbered(part)).findFirst();
        if (odd.isPresent() && parts.stream().anyMatch(PartNames::isNumbered)) {
            throw new ImportException(
                            "it has no number, unlike the other parts, so it may be a copy of them. Move it away or, if it has other rows, give it a number")
                    .in(odd.get());
        }
    }

    private static boolean isNumbered(Path part) {
        return DataFiles.DIGITS.matcher(DataFiles.name(part)).find();
    }
}

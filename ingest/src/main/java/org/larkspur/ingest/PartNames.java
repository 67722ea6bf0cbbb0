package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Refuses a part whose place or name says that it may be another version of a part, whose rows could all differ from the original's. */
final class PartNames {
    /** What may follow a part's name in that of another part: part-1 and part-10, or Hive's 000000_0_copy_1. */
    private static final Pattern NEXT_PART = Pattern.compile("\\d.*|\\p{XDigit}+|_copy_\\d+");

    private PartNames() {}

    /** @param parts relative to the folder */
    static void requireSideBySide(Path folder, List<Path> parts) throws IOException {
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
        }
    }

    /** No name may be another's with something added, as "part-1 (2)" and "Copy of part-1" are. A longer word or number is another name. */
    static void requireOwnNames(List<Path> parts) throws ImportException {
        Map<String, Path> stems = new HashMap<>();
        parts.forEach(part -> stems.putIfAbsent(DataFiles.stem(part.toString()), part));
        for (Path part : parts) {
            String name = DataFiles.stem(part.toString());
            for (int end = 1; end <= name.length(); end++) {
                boolean withinWord = end < name.length()
                        && Character.isLetter(name.charAt(end - 1))
                        && Character.isLetter(name.charAt(end));
                Path original = stems.getOrDefault(name.substring(0, end), part);
                if (!withinWord && !NEXT_PART.matcher(name.substring(end)).matches()) {
                    requireSame(part, original);
                }
            }
            String own = SourceFiles.nameOf(part);
            String folder = name.substring(0, name.length() - own.length());
            for (int space = own.indexOf(' '); space >= 0; space = own.indexOf(' ', space + 1)) {
                String rest = own.substring(space + 1);
                if (DataFiles.DIGITS.matcher(rest).find()) {
                    requireSame(part, stems.getOrDefault(folder + rest, part));
                }
            }
        }
    }

    private static void requireSame(Path part, Path original) throws ImportException {
        if (!original.equals(part)) {
            throw new ImportException("by its name it is a copy of %s. Move it away or, if it has other borrowers, %s"
                            .formatted(original, Format.adviceToStateRows()))
                    .in(part);
        }
    }
}

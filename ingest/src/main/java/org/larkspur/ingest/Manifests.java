package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds an export against its manifests. One that is inside the folder of parts speaks for the parts beside and below it, and one
 * such as {@code <dataset>.manifest} for the whole export.
 */
final class Manifests {
    private static final Pattern NAME = Pattern.compile("(?i).*manifest(\\.json)?|" + ExportManifest.PARQUET_SUMMARY);
    private static final String REMEDY =
            "If the export was changed on purpose, move the manifest away, and " + ControlTotal.ADVICE;

    private Manifests() {}

    static boolean isNamedAfter(String name, String dataset) {
        return name.matches(Pattern.quote(dataset) + "(?i)[-_.]?manifest(\\.json)?");
    }

    static List<Path> of(Path source) throws IOException {
        List<Path> files = new ArrayList<>();
        if (Files.isDirectory(source)) {
            DataFiles.visibleIn(source).stream()
                    .filter(file -> NAME.matcher(DataFiles.name(file)).matches())
                    .forEach(files::add);
        }
        try (Stream<Path> beside = Files.list(source.toAbsolutePath().getParent())) {
            beside.map(DataFiles::name)
                    .filter(name -> isNamedAfter(name, SourceFiles.nameOf(source)))
                    .sorted()
                    .map(source::resolveSibling)
                    .filter(Files::isRegularFile)
                    .forEach(files::add);
        }
        return files;
    }

    /**
     * @return the totals that they give for the whole export
     * @throws ImportException if a part is absent, has another length, or is not listed
     */
    static List<ControlTotal> check(Path given) throws IOException {
        Path source = given.toAbsolutePath();
        List<Path> files = of(source);
        if (files.isEmpty()) {
            return List.of();
        }
        Path root = Files.isDirectory(source) ? source : source.getParent();
        List<Path> parts = Files.isDirectory(source) ? DataFiles.partsIn(source) : List.of(source);
        Map<Path, String> unlisted = new LinkedHashMap<>();
        Set<Path> listed = new HashSet<>();
        List<ControlTotal> totals = new ArrayList<>();
        List<ControlTotal> shares = new ArrayList<>();
        List<Path> counted = new ArrayList<>();
        for (Path file : files) {
            Path folder = file.startsWith(root) ? file.getParent() : root;
            String name = folder.equals(root)
                    ? DataFiles.name(file)
                    : root.relativize(file).toString();
            List<Path> below =
                    parts.stream().filter(part -> part.startsWith(folder)).toList();
            try {
                ExportManifest manifest = ExportManifest.read(file);
                Map<Path, ExportManifest.Entry> entries = entriesOf(manifest, folder, below);
                if (!entries.isEmpty()) {
                    below.forEach(part -> unlisted.putIfAbsent(part, name));
                    listed.addAll(entries.keySet());
                }
                if (manifest.rows().isPresent()) {
                    List<Path> covered = entries.isEmpty() ? below : List.copyOf(entries.keySet());
                    ControlTotal total = new ControlTotal(manifest.rows().get(), headersIn(entries), name);
                    if (covered.size() == parts.size()) {
                        totals.add(total);
                    } else {
                        shares.add(total);
                        counted.addAll(covered);
                    }
                }
            } catch (ImportException e) {
                throw e.in(name);
            }
        }
        requireListed(unlisted, listed, root);
        if (!shares.isEmpty()
                && counted.size() == parts.size()
                && Set.copyOf(counted).size() == parts.size()) {
            totals.add(new ControlTotal(
                    shares.stream().mapToLong(ControlTotal::rows).sum(),
                    shares.stream().mapToLong(ControlTotal::headers).sum(),
                    "the sum of its manifests"));
        }
        return totals;
    }

    /** @param spokenFor by part, a manifest that should list it unless another does */
    private static void requireListed(Map<Path, String> spokenFor, Set<Path> listed, Path root) throws IOException {
        for (Map.Entry<Path, String> part : spokenFor.entrySet()) {
            if (!listed.contains(part.getKey())) {
                throw new ImportException("%s does not list %s, which may be left from another export. Move it away. %s"
                        .formatted(part.getValue(), root.relativize(part.getKey()), REMEDY));
            }
        }
    }

    /** By part. Empty if the manifest is no list of these parts. */
    private static Map<Path, ExportManifest.Entry> entriesOf(ExportManifest manifest, Path folder, List<Path> parts)
            throws IOException {
        Map<String, Path> byName = parts.stream()
                .collect(Collectors.toMap(part -> folder.relativize(part).toString(), part -> part));
        int depth = parts.isEmpty() ? 1 : folder.relativize(parts.getFirst()).getNameCount();
        Map<Path, ExportManifest.Entry> entries = new LinkedHashMap<>();
        Optional<String> absent = Optional.empty();
        for (ExportManifest.Entry entry : manifest.entries()) {
            String name = lastNames(entry.path(), depth);
            Path part = byName.get(name);
            if (part == null || (entries.put(part, entry) != null && manifest.known())) {
                absent = absent.or(() -> Optional.of(name));
            } else if (entry.bytes().isPresent() && entry.bytes().get() != Files.size(part)) {
                throw new ImportException(String.format(
                        Locale.ROOT,
                        "it gives %s %,d bytes, but that has %,d. Copy the part again. %s",
                        name,
                        entry.bytes().get(),
                        Files.size(part),
                        REMEDY));
            }
        }
        if (absent.isPresent() && (manifest.known() || !entries.isEmpty())) {
            throw new ImportException(
                    "it lists %s, which is absent. Copy that part. %s".formatted(absent.get(), REMEDY));
        }
        return entries;
    }

    private static String lastNames(String path, int count) {
        List<String> names = List.of(path.split("[/\\\\]", -1));
        return String.join("/", names.subList(Math.max(0, names.size() - count), names.size()));
    }

    /** Redshift counts each text file's header as a record. That is allowed only for a part that is known to be whole. */
    private static long headersIn(Map<Path, ExportManifest.Entry> entries) throws IOException {
        long headers = 0;
        for (Map.Entry<Path, ExportManifest.Entry> part : entries.entrySet()) {
            ExportManifest.Entry entry = part.getValue();
            if (entry.bytes().isPresent() && entry.rows().orElse(1L) > 0 && !DataFiles.isParquet(part.getKey())) {
                headers++;
            }
        }
        return headers;
    }
}

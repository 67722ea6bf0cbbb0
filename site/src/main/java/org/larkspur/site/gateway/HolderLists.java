package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which sites hold each of this site's datasets, as leaders have told it. A name leaves a list only when a leader is sure that it should,
 * so the list outlasts a ledger that has forgotten a holder. It is kept on both disks, and a name on either counts.
 * A file has a checksum, and then a line for each dataset.
 */
final class HolderLists {
    private static final Logger LOG = LoggerFactory.getLogger(HolderLists.class);

    private final Copy onMarkDisk;
    private final Copy onStateDisk;
    private volatile Map<DatasetName, Set<SiteId>> lists;

    /** One disk's file. */
    private static final class Copy {
        private final Path file;
        private Map<DatasetName, Set<SiteId>> stored = Map.of();
        private boolean failing;

        Copy(Path folder) {
            file = folder.resolve("holders");
            try {
                if (Files.exists(file)) {
                    stored = decode(Files.readString(file));
                }
            } catch (IOException | IllegalArgumentException e) {
                LOG.warn("{} is of no use, and is written again: {}", file, e.getMessage());
            }
        }

        boolean write(Map<DatasetName, Set<SiteId>> next, String otherwise) {
            try {
                if (!next.equals(stored)) {
                    Durable.write(file, encode(next).getBytes(StandardCharsets.UTF_8));
                    stored = next;
                }
                failing = false;
            } catch (IOException e) {
                if (!failing) {
                    LOG.error("{} until {} can be written: {}", otherwise, file, e.toString());
                }
                failing = true;
            }
            return !failing;
        }
    }

    HolderLists(Path markFolder, Path stateFolder) {
        onMarkDisk = new Copy(markFolder);
        onStateDisk = new Copy(stateFolder);
        Map<DatasetName, Set<SiteId>> union = new TreeMap<>();
        for (Copy copy : List.of(onMarkDisk, onStateDisk)) {
            copy.stored.forEach((dataset, sites) ->
                    union.computeIfAbsent(dataset, _ -> new TreeSet<>()).addAll(sites));
        }
        lists = union;
        keep(union);
    }

    /** The holders of any of the datasets that are not among a job's sites. */
    Set<SiteId> leftOutBy(Collection<SiteId> sites, Set<DatasetName> datasets) {
        Set<SiteId> holders = new TreeSet<>();
        datasets.forEach(dataset -> holders.addAll(lists.getOrDefault(dataset, Set.of())));
        sites.forEach(holders::remove);
        return holders;
    }

    List<Wire.Holders.OfDataset> all() {
        return lists.entrySet().stream()
                .map(list -> Wire.Holders.OfDataset.newBuilder()
                        .setDataset(list.getKey().name())
                        .addAllSites(list.getValue().stream().map(SiteId::name).toList())
                        .build())
                .toList();
    }

    /** @return whether the news is on disk */
    synchronized boolean store(Wire.Holders news) {
        Set<SiteId> settled = sitesNamed(news.getSettledList());
        Map<DatasetName, Set<SiteId>> next = new TreeMap<>();
        lists.keySet().forEach(dataset -> next.put(dataset, leftOutBy(settled, Set.of(dataset))));
        for (Wire.Holders.OfDataset told : news.getListsList()) {
            Set<SiteId> holders = next.computeIfAbsent(new DatasetName(told.getDataset()), _ -> new TreeSet<>());
            holders.addAll(sitesNamed(told.getSitesList()));
            holders.addAll(sitesNamed(told.getRememberedList()));
        }
        next.values().removeIf(Set::isEmpty);
        return keep(next);
    }

    private boolean keep(Map<DatasetName, Set<SiteId>> next) {
        if (!onMarkDisk.write(next, "No job opens here")) {
            return false;
        }
        onStateDisk.write(next, "The lists of holders have no second copy");
        lists = next;
        return true;
    }

    private static String encode(Map<DatasetName, Set<SiteId>> lists) {
        String lines = lists.entrySet().stream()
                .map(list -> list.getValue().stream()
                        .map(site -> "\t" + site.name())
                        .collect(Collectors.joining("", list.getKey().name(), "\n")))
                .collect(Collectors.joining());
        return "%08x\n%s".formatted(Checksum.of(lines.getBytes(StandardCharsets.UTF_8)), lines);
    }

    private static Map<DatasetName, Set<SiteId>> decode(String text) throws IOException {
        Map<DatasetName, Set<SiteId>> lists = new TreeMap<>();
        text.lines()
                .skip(1)
                .map(line -> Arrays.asList(line.split("\t", -1)))
                .forEach(names ->
                        lists.put(new DatasetName(names.getFirst()), sitesNamed(names.subList(1, names.size()))));
        if (!encode(lists).equals(text)) {
            throw new IOException("it fails its checksum");
        }
        return lists;
    }

    private static Set<SiteId> sitesNamed(List<String> names) {
        return names.stream().map(SiteId::new).collect(Collectors.toCollection(TreeSet::new));
    }
}

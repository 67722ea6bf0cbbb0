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
 * so the list outlasts a ledger that has forgotten a holder. The file has a checksum, and then a line for each dataset.
 */
final class HolderLists {
    private static final Logger LOG = LoggerFactory.getLogger(HolderLists.class);

    private final Path file;
    private volatile Map<DatasetName, Set<SiteId>> lists = Map.of();
    private boolean failing;

    HolderLists(Path markFolder) {
        file = markFolder.resolve("holders");
        try {
            if (Files.exists(file)) {
                lists = decode(Files.readString(file));
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("{} is of no use until a leader has been heard: {}", file, e.getMessage());
        }
    }

    /** The holders of any of the datasets that are not among a job's sites. */
    Set<SiteId> leftOutBy(Collection<SiteId> sites, Set<DatasetName> datasets) {
        Set<SiteId> holders = new TreeSet<>();
        datasets.forEach(dataset -> holders.addAll(lists.getOrDefault(dataset, Set.of())));
        sites.forEach(holders::remove);
        return holders;
    }

    /** The holders that this site knows of, and the leader's ledger does not. */
    List<Wire.Holders.OfDataset> beyond(Wire.Holders news) {
        return news.getListsList().stream()
                .map(told -> Wire.Holders.OfDataset.newBuilder()
                        .setDataset(told.getDataset())
                        .addAllSites(
                                leftOutBy(sitesNamed(told.getSitesList()), Set.of(new DatasetName(told.getDataset())))
                                        .stream()
                                        .map(SiteId::name)
                                        .toList())
                        .build())
                .filter(further -> further.getSitesCount() > 0)
                .toList();
    }

    /** @return whether the news is on disk */
    synchronized boolean store(Wire.Holders news) {
        Set<SiteId> settled = sitesNamed(news.getSettledList());
        Map<DatasetName, Set<SiteId>> next = new TreeMap<>(lists);
        for (Wire.Holders.OfDataset told : news.getListsList()) {
            DatasetName dataset = new DatasetName(told.getDataset());
            Set<SiteId> holders = leftOutBy(settled, Set.of(dataset));
            holders.addAll(sitesNamed(told.getSitesList()));
            holders.addAll(sitesNamed(told.getRememberedList()));
            next.put(dataset, holders);
        }
        if (next.equals(lists)) {
            return true;
        }
        try {
            Durable.write(file, encode(next).getBytes(StandardCharsets.UTF_8));
            lists = next;
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.error("No job opens here until {} can be written: {}", file, e.toString());
            }
            failing = true;
        }
        return !failing;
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

package org.larkspur.site.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.LinkWire;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.store.Publication.Part;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each lender's policy asks of a job on its range, as the lender last told this partner. A job on a linked dataset need not reach
 * the lender, so the partner applies them. Either disk may be lost or old, so stored terms count only while both have the same.
 * Otherwise the range is in no job until its lender has called again.
 */
public final class LendersTerms {
    private static final Logger LOG = LoggerFactory.getLogger(LendersTerms.class);

    public static final String FOLDER = "lenders-terms";
    /**
     * A folder beside it, with a file for each lender whose ranges were made before versions counted erasures. Any of them that the
     * lender no longer serves is taken for erased.
     */
    public static final String UNHEARD = "unheard-lenders";

    /** Each has a file for each lender: a checksum, and then the terms. */
    private final List<Path> folders;

    private final Path unheard;

    private final Map<SiteId, Optional<LinkWire.Terms>> known = new ConcurrentHashMap<>();

    LendersTerms(StoreSettings settings) {
        this.folders = List.of(
                settings.archiveFolder().resolve(FOLDER), settings.folder().resolve(FOLDER));
        this.unheard = settings.archiveFolder().resolve(UNHEARD);
    }

    boolean isUnheard(SiteId lender) {
        return Files.exists(unheard.resolve(lender.name()));
    }

    void noteHeard(SiteId lender) throws IOException {
        Files.deleteIfExists(unheard.resolve(lender.name()));
    }

    /** Of a lender that has withdrawn. Its ranges are in no job from now on. */
    synchronized void drop(SiteId lender) throws IOException {
        known.put(lender, Optional.empty());
        for (Path folder : folders) {
            Files.deleteIfExists(folder.resolve(lender.name()));
        }
    }

    /** They bind at once, even if they cannot be stored. */
    synchronized void adopt(SiteId lender, LinkWire.Terms terms) throws IOException {
        known.put(lender, Optional.of(terms));
        for (Path folder : folders) {
            if (!storedIn(folder, lender).equals(Optional.of(terms))) {
                Durable.write(Durable.createFolder(folder).resolve(lender.name()), encode(terms));
            }
        }
    }

    /** The highest among the lenders whose ranges these datasets have, or 0. */
    public int thresholdOf(Snapshot snapshot, Set<DatasetName> datasets) {
        return lendersOf(snapshot, datasets).mapToInt(this::thresholdOf).max().orElse(0);
    }

    /** Whether any of those lenders admits only some scripts. */
    public boolean needApprovalsFor(Snapshot snapshot, Set<DatasetName> datasets) {
        return lendersOf(snapshot, datasets).anyMatch(this::needsApprovals);
    }

    /** The site's own or, for a lender's range, the higher of the two. */
    int thresholdOf(Part part, StoreSettings settings) {
        return Math.max(
                settings.threshold().getAsInt(),
                part.people().link().map(link -> thresholdOf(link.lender())).orElse(0));
    }

    boolean needApprovalsFor(Part part) {
        return part.people()
                .link()
                .filter(link -> needsApprovals(link.lender()))
                .isPresent();
    }

    int thresholdOf(SiteId lender) {
        return of(lender).map(LinkWire.Terms::getThreshold).orElse(0);
    }

    private boolean needsApprovals(SiteId lender) {
        return of(lender).filter(LinkWire.Terms::getNeedsApprovals).isPresent();
    }

    private Optional<LinkWire.Terms> of(SiteId lender) {
        return known.computeIfAbsent(lender, this::stored);
    }

    private static Stream<SiteId> lendersOf(Snapshot snapshot, Set<DatasetName> datasets) {
        return datasets.stream()
                .filter(snapshot::isLinked)
                .flatMap(dataset -> snapshot.tables().get(dataset).holding().links().stream())
                .map(RowAlignment.Linked::caller);
    }

    /**
     * Why some lender keeps its range of one of the datasets from this job, if one does.
     *
     * @param script the names by which a lender may have approved it
     */
    public Optional<Refusal> objectionTo(
            AnalystId analyst, Set<String> script, Snapshot snapshot, Set<DatasetName> datasets) {
        for (DatasetName dataset : datasets.stream().filter(snapshot::isLinked).toList()) {
            List<RowAlignment.Linked> ranges =
                    snapshot.tables().get(dataset).holding().links();
            boolean isSingledOut = ranges.size() == 1 && snapshot.links().lendersOf(dataset) > 1;
            for (RowAlignment.Linked range : ranges) {
                LinkWire.Terms terms = of(range.caller()).orElse(null);
                if (terms == null) {
                    return Optional.of(Refusal.LINK_PENDING);
                } else if (!names(terms.getAnalystsList(), analyst.name())
                        || !names(terms.getDatasetsList(), range.follows().name())
                        || (terms.getNeedsApprovals()
                                && terms.getScriptsList().stream().noneMatch(script::contains))) {
                    return Optional.of(Refusal.RANGE_NOT_ADMITTED);
                } else if (ranges.size() < terms.getLeastLenders() || (isSingledOut && !terms.getMayBeSingledOut())) {
                    return Optional.of(Refusal.FEW_RANGES);
                }
            }
        }
        return Optional.empty();
    }

    private static boolean names(List<String> admitted, String name) {
        return admitted.contains("*") || admitted.contains(name);
    }

    private Optional<LinkWire.Terms> stored(SiteId lender) {
        Optional<LinkWire.Terms> terms = storedIn(folders.getFirst(), lender);
        return terms.filter(_ -> terms.equals(storedIn(folders.getLast(), lender)));
    }

    private static Optional<LinkWire.Terms> storedIn(Path folder, SiteId lender) {
        Path file = folder.resolve(lender.name());
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            byte[] bytes = Files.readAllBytes(file);
            int first = Math.min(Long.BYTES, bytes.length);
            LinkWire.Terms terms = LinkWire.Terms.parseFrom(Arrays.copyOfRange(bytes, first, bytes.length));
            if (!Arrays.equals(encode(terms), bytes)) {
                throw new IOException("it fails its checksum");
            }
            return Optional.of(terms);
        } catch (IOException e) {
            LOG.warn("{} is of no use until {} has called: {}", file, lender, e.getMessage());
            return Optional.empty();
        }
    }

    private static byte[] encode(LinkWire.Terms terms) {
        byte[] bytes = terms.toByteArray();
        return ByteBuffer.allocate(Long.BYTES + bytes.length)
                .putLong(Checksum.of(bytes))
                .put(bytes)
                .array();
    }
}

package org.larkspur.cli.analyst;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Currencies;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DataFile;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.language.value.Datasets;

/** Each dataset whole: every site's rows, read as that site would read them, in the order that a cluster gives them. */
final class PooledData {
    /** The rows are held twice while they are sorted, and the script needs room too. */
    private static final long MAX_CELLS =
            Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / Double.BYTES / 3);

    /** What a row costs beyond its cells, while it is an entry of a list. */
    private static final int CELLS_A_ROW = 19;

    private final SortedMap<String, List<DataFile>> datasets = new TreeMap<>();
    private final Map<DatasetName, Datasets.Whole> loaded = new HashMap<>();

    private final Map<DatasetName, PooledLink.Side> stored = new HashMap<>();
    private final Map<DatasetName, DatasetName> follows;
    private final PrintWriter owner;

    private record Row(long key, double[] cells, BorrowerHash borrower) {}

    /**
     * @param sites whose files to read, or null for all
     * @param without whose files to leave out, or null
     * @param follows for each dataset that is linked, the lenders' dataset whose rows it follows
     * @param owner is shown each schema that is drafted
     */
    PooledData(
            Path data,
            List<String> sites,
            List<String> without,
            Map<DatasetName, DatasetName> follows,
            PrintWriter owner)
            throws IOException {
        this.follows = follows;
        this.owner = owner;
        List<DataFile> files = DataFile.inDataFolder(data);
        List<DataFile> leftOut = without == null ? List.of() : ofSites(files, without);
        for (DataFile file : sites == null ? files : ofSites(files, sites)) {
            if (leftOut.contains(file)) {
                continue;
            }
            datasets.computeIfAbsent(file.dataset(), _ -> new ArrayList<>()).add(file);
        }
    }

    private static List<DataFile> ofSites(List<DataFile> files, List<String> sites) {
        List<String> all = files.stream().map(DataFile::site).distinct().toList();
        for (String site : sites) {
            if (!all.contains(site)) {
                throw Submission.noSuchSite(site, all);
            }
        }
        return files.stream().filter(file -> sites.contains(file.site())).toList();
    }

    Datasets.Whole read(DatasetName name) {
        return loaded.computeIfAbsent(
                name,
                _ -> follows.containsKey(name)
                        ? PooledLink.of(stored(name), stored(follows.get(name)))
                        : stored(name).rows());
    }

    private PooledLink.Side stored(DatasetName name) {
        return stored.computeIfAbsent(name, this::load);
    }

    private PooledLink.Side load(DatasetName name) {
        List<DataFile> files = datasets.get(name.toString());
        if (files == null) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    "there is no dataset named " + name,
                    "The datasets are " + datasets.keySet() + ".");
        }
        List<Holding> holdings = new ArrayList<>();
        Map<SiteId, List<Row>> rowsAt = new HashMap<>();
        int height = 0;
        try {
            Map<DataFile, SchemaFile> schemas = DataFile.schemas(files, owner);
            for (DataFile file : files) {
                List<Row> rows = new ArrayList<>();
                Holding holding = collect(file, schemas.get(file), rows, height);
                holdings.add(holding);
                if (!holding.schema().equals(holdings.getFirst().schema())) {
                    throw new CommandFailure(file.path() + ": it does not have the columns of "
                            + files.getFirst().path());
                }
                rowsAt.put(holding.site(), rows);
                height += rows.size();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        FederationMap map = new FederationMap(name, holdings);
        requireSameUnits(map);
        DoubleBuffer cells = DoubleBuffer.allocate(height * map.cols());
        ByteBuffer keys = ByteBuffer.allocate(height * Long.BYTES);
        List<BorrowerHash> borrowers = new ArrayList<>();
        for (SiteId site : map.sites()) {
            for (Row row : rowsAt.get(site)) {
                cells.put(row.cells);
                keys.putLong(row.key);
                borrowers.add(row.borrower);
            }
        }
        Datasets.Whole whole = new Datasets.Whole(
                new Matrix(height, map.cols(), cells.array()),
                map.schema(),
                map.hasKeys()
                        ? Optional.of(HexFormat.of().formatHex(Sha256.begin().digest(keys.array())))
                        : Optional.empty(),
                map.holdings());
        return new PooledLink.Side(whole, borrowers);
    }

    /** A pooled matrix does not tell which of its columns a script uses, so all must agree. */
    private static void requireSameUnits(FederationMap map) {
        NavigableMap<Integer, String> conflicts = Currencies.conflicts(map.schema(), Currencies.of(map.holdings()));
        if (!conflicts.isEmpty()) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    "in '" + map.dataset() + "', " + conflicts.firstEntry().getValue(),
                    Currencies.remedy(map.dataset().name()));
        }
    }

    /** Fills in one site's rows, in the order of their keys, or of the file if it has none. Two sites may use the same key. */
    private static Holding collect(DataFile file, SchemaFile schema, List<Row> rows, long others) throws IOException {
        try {
            RowSource source = SourceFiles.open(file.path(), schema);
            Schema visible = BorrowerColumns.without(source.schema());
            int width = visible.size();
            boolean namesBorrowers = BorrowerColumns.areIn(source.schema());
            Set<Long> keys = new HashSet<>();
            source.sendTo((key, cells, from) -> {
                if (!keys.add(key)) {
                    throw new ImportException("a key occurs twice in " + file.dataset());
                }
                BorrowerHash borrower = namesBorrowers ? BorrowerHash.in(cells, from + width) : BorrowerHash.ofKey(key);
                rows.add(new Row(key, Arrays.copyOfRange(cells, from, from + width), borrower));
                if ((others + rows.size()) * (width + CELLS_A_ROW) > MAX_CELLS) {
                    throw new LarkspurException(
                            ErrorCode.LIMIT_EXCEEDED,
                            file.dataset() + " is too large to pool in memory",
                            "Develop on a sample.");
                }
            });
            if (rows.isEmpty()) {
                throw new ImportException("it has no rows");
            }
            rows.sort(Comparator.comparingLong(Row::key));
            BigInteger sum = keys.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
            long meanKey = source.hasKeys() ? Holding.meanKeyOf(sum, rows.size(), rows.getFirst().key) : 0;
            return new Holding(
                    new SiteId(file.site()),
                    new DatasetName(file.dataset()),
                    visible,
                    rows.size(),
                    source.hasKeys() ? (double) meanKey : Double.NaN,
                    Holding.restOf(meanKey),
                    KeyDigest.EMPTY,
                    source.currencies(""));
        } catch (ImportException refused) {
            throw new CommandFailure(refused.in(file.path()).getMessage());
        }
    }
}

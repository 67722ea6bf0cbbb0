package org.larkspur.cli.analyst;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.DoubleBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DataFile;
import org.larkspur.language.value.Datasets;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SchemaFile;
import org.larkspur.site.source.SourceFiles;

/** Each dataset whole: every site's rows, read as that site would read them, in the order of their keys. */
final class PooledData {
    /** The rows are held twice while they are sorted, and the script needs room too. */
    private static final long MAX_CELLS =
            Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / Double.BYTES / 3);

    /** What a row costs beyond its cells, while it is an entry of a list. */
    private static final int CELLS_A_ROW = 14;

    private final SortedMap<String, List<DataFile>> datasets = new TreeMap<>();
    private final Map<DatasetName, Datasets.Whole> loaded = new HashMap<>();

    private record Row(long key, double[] cells) {}

    PooledData(Path data) throws IOException {
        for (DataFile file : DataFile.inDataFolder(data)) {
            datasets.computeIfAbsent(file.dataset(), _ -> new ArrayList<>()).add(file);
        }
    }

    Datasets.Whole read(DatasetName name) {
        return loaded.computeIfAbsent(name, this::load);
    }

    private Datasets.Whole load(DatasetName name) {
        List<DataFile> files = datasets.get(name.toString());
        if (files == null) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    "there is no dataset named " + name,
                    "The datasets are " + datasets.keySet() + ".");
        }
        List<Row> rows = new ArrayList<>();
        Schema schema;
        try {
            Map<DataFile, SchemaFile> schemas = DataFile.schemas(files);
            schema = collect(files.getFirst(), schemas, rows);
            for (DataFile file : files.subList(1, files.size())) {
                if (!collect(file, schemas, rows).equals(schema)) {
                    throw new CommandFailure(file.path() + ": it does not have the columns of "
                            + files.getFirst().path());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rows.sort(Comparator.comparingLong(Row::key));
        DoubleBuffer cells = DoubleBuffer.allocate(rows.size() * schema.size());
        rows.forEach(row -> cells.put(row.cells));
        return new Datasets.Whole(new Matrix(rows.size(), schema.size(), cells.array()), schema);
    }

    /** Two sites may use the same key. Rows without keys stay in the order of the sites' names and of their files. */
    private static Schema collect(DataFile file, Map<DataFile, SchemaFile> schemas, List<Row> rows) throws IOException {
        try {
            RowSource source = SourceFiles.open(file.path(), schemas.get(file));
            int width = source.columns().size();
            boolean keyed = source.hasKeys();
            Set<Long> keys = new HashSet<>();
            source.sendTo((key, cells, from) -> {
                if (!keys.add(key)) {
                    throw new ImportException("a key occurs twice in " + file.dataset());
                }
                rows.add(new Row(keyed ? key : Long.MAX_VALUE, Arrays.copyOfRange(cells, from, from + width)));
                if ((long) rows.size() * (width + CELLS_A_ROW) > MAX_CELLS) {
                    throw new LarkspurException(
                            ErrorCode.LIMIT_EXCEEDED,
                            file.dataset() + " is too large to pool in memory",
                            "Develop on a sample.");
                }
            });
            return source.schema();
        } catch (ImportException refused) {
            throw new CommandFailure(refused.in(file.path()).getMessage());
        }
    }
}

package org.larkspur.cli.analyst;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.DoubleBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DataFile;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SourceFiles;

/** Each dataset whole: every site's rows, read as that site would read them, in the order of their keys. */
final class PooledData {
    /** The rows are held twice while they are sorted, and the script needs room too. */
    private static final long MAX_CELLS =
            Math.min(Integer.MAX_VALUE - 8, Runtime.getRuntime().maxMemory() / Double.BYTES / 3);

    /** What a row costs beyond its cells, while it is an entry of a tree. */
    private static final int CELLS_A_ROW = 10;

    private final SortedMap<String, List<DataFile>> datasets = new TreeMap<>();
    private final Map<DatasetName, Matrix> loaded = new HashMap<>();

    PooledData(Path data) throws IOException {
        for (DataFile file : DataFile.inDataFolder(data)) {
            datasets.computeIfAbsent(file.dataset(), _ -> new ArrayList<>()).add(file);
        }
    }

    Matrix read(DatasetName name) {
        return loaded.computeIfAbsent(name, this::load);
    }

    private Matrix load(DatasetName name) {
        List<DataFile> files = datasets.get(name.toString());
        if (files == null) {
            throw new LarkspurException(
                    ErrorCode.SCRIPT_ERROR,
                    "there is no dataset named " + name,
                    "The datasets are " + datasets.keySet() + ".");
        }
        SortedMap<Long, double[]> rows = new TreeMap<>();
        List<String> columns = List.of();
        for (DataFile file : files) {
            try {
                RowSource source = SourceFiles.open(file.path());
                if (!columns.isEmpty() && !columns.equals(source.columns())) {
                    throw new ImportException("it does not have the columns of "
                            + files.getFirst().path());
                }
                columns = source.columns();
                collect(name, source, rows);
            } catch (ImportException refused) {
                throw new CommandFailure(refused.in(file.path()).getMessage());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        DoubleBuffer cells = DoubleBuffer.allocate(rows.size() * columns.size());
        rows.values().forEach(cells::put);
        return new Matrix(rows.size(), columns.size(), cells.array());
    }

    private static void collect(DatasetName name, RowSource source, SortedMap<Long, double[]> rows)
            throws IOException, ImportException {
        int width = source.columns().size();
        source.sendTo((key, cells, from) -> {
            if (rows.put(key, Arrays.copyOfRange(cells, from, from + width)) != null) {
                throw new ImportException("a key occurs twice in " + name);
            }
            if ((long) rows.size() * (width + CELLS_A_ROW) > MAX_CELLS) {
                throw new LarkspurException(
                        ErrorCode.LIMIT_EXCEEDED, name + " is too large to pool in memory", "Develop on a sample.");
            }
        });
    }
}

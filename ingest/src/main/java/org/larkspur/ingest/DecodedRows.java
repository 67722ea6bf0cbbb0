package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Currencies;
import org.larkspur.algebra.catalog.Schema;

/** A source's rows, as its schema and its site's settings read them. */
final class DecodedRows implements RowSource {
    private final FormatReader reader;
    private final Schema schema;
    private final String borrower;
    private final List<String> skip;
    private final Map<String, Set<String>> rareValues;
    private final Set<String> notAmounts;
    private final boolean hasKinds;
    private final List<ControlTotal> totals;

    /** By column, the spellings of the rare values that no cell has had yet. Decoders on any thread strike them off. */
    private final Map<String, Set<String>> unmet = new HashMap<>();

    private final Map<String, Set<String>> rareAsListed;

    private FormatSurvey survey;

    DecodedRows(FormatReader reader, SchemaFile agreed, List<ControlTotal> totals) throws ImportException {
        this.totals = totals;
        this.reader = reader;
        this.schema = agreed.fit(reader.columns(), reader.partitions());
        this.borrower = agreed.borrower();
        this.skip = Stream.concat(agreed.skip().stream(), Stream.of(borrower).filter(name -> !name.isEmpty()))
                .toList();
        agreed.requireFillsAmong(schema);
        this.notAmounts = agreed.notAmountsAmong(schema.names());
        this.rareAsListed = agreed.rare();
        this.hasKinds = !agreed.columns().isEmpty();
        this.rareValues = ColumnNames.byColumn(
                agreed.rare(),
                Stream.concat(reader.columns().stream(), skip.stream()).toList(),
                "<dataset>" + SchemaFile.RARE);
    }

    @Override
    public List<String> columns() {
        return schema().names();
    }

    @Override
    public Schema schema() {
        return borrower.isEmpty() ? schema : BorrowerColumns.after(schema);
    }

    @Override
    public boolean hasKeys() {
        return reader.hasKeys();
    }

    @Override
    public Map<String, String> currencies(String ofSite) throws IOException {
        Map<String, String> written = survey().units();
        reader.durations().forEach(column -> written.put(column, Currencies.DURATION));
        written.keySet().retainAll(Set.copyOf(schema.names()));
        return CurrencyNames.atSite(written, notAmounts, ofSite);
    }

    @Override
    public boolean showsDecimalCommaAmongCommas() throws IOException {
        return reader.isSeparatedByCommas()
                && reader.format().decimal() == null
                && Character.valueOf(',').equals(survey().format().decimal());
    }

    @Override
    public void requireKinds(Set<String> knownNumbers) throws IOException {
        if (!hasKinds) {
            PossibleDates.requireNone(
                    reader,
                    schema.names().stream()
                            .filter(name -> !knownNumbers.contains(name))
                            .toList());
        }
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        Map<String, Format> formats = survey().byColumn(schema.names());
        if (reader.format().dayZero() != null
                && schema.columns().stream().noneMatch(column -> column.kind() == Column.Kind.DATE)) {
            throw new ImportException(
                    "<dataset>%s sets \"day_zero\", but no column has the kind \"date\". Give the serial numbers that kind in the schema"
                            .formatted(Format.SUFFIX));
        }

        long[] rows = {0};
        BorrowerNames names = new BorrowerNames(reader);
        reader.read(
                Stream.concat(
                                schema.columns().stream().map(column -> fieldOf(column, formats.get(column.name()))),
                                borrower.isEmpty() ? Stream.empty() : BorrowerColumns.fields(borrower, names).stream())
                        .toList(),
                (key, cells, from) -> {
                    rows[0]++;
                    sink.accept(key, cells, from);
                });
        names.requireAllDigits(borrower);
        if (!hasKinds) {
            survey().requireNoMonths();
        }
        for (ControlTotal total : totals) {
            total.require(rows[0]);
        }
    }

    @Override
    public Map<String, Set<String>> absentRareValues() {
        ColumnNames names = new ColumnNames(columns());
        Map<String, Set<String>> absent = new HashMap<>();
        rareAsListed.forEach((column, values) -> {
            Set<String> left = unmet.get(names.match(List.of(column)).getFirst());
            absent.put(
                    column,
                    values.stream()
                            .filter(value -> left == null || left.contains(Spelling.of(value)))
                            .collect(Collectors.toSet()));
        });
        return absent;
    }

    /** See {@link SourceFiles#onePerBorrower}. */
    RowSource onePerBorrower(Path scratch) throws IOException {
        return borrower.isEmpty() ? this : new OnePerBorrower(this, reader, borrower, scratch);
    }

    private FormatSurvey survey() throws IOException {
        if (survey == null) {
            survey = FormatSurvey.of(reader, schema.columns(), skip);
        }
        return survey;
    }

    private FormatReader.Field fieldOf(Column column, Format format) {
        Set<String> rare = rareValues.getOrDefault(column.name(), Set.of());
        Set<String> listed = new HashSet<>(rare);
        listed.addAll(column.levels());
        Set<String> levels = column.levels().stream().map(String::strip).collect(Collectors.toSet());
        listed.removeIf(value -> levels.contains(ParquetReader.unescaped(value.strip())));
        FormatReader.Decoder decoder = Decoders.of(column, rare, reader, format);
        boolean hasRare = column.kind() == Column.Kind.TEXT && !rare.isEmpty();
        return new FormatReader.Field(
                column.name(), column.kind(), listed, levels, hasRare ? notingRare(column, decoder) : decoder);
    }

    private FormatReader.Decoder notingRare(Column column, FormatReader.Decoder decoder) {
        Set<String> left = rareValues.get(column.name()).stream()
                .map(Spelling::of)
                .collect(Collectors.toCollection(ConcurrentHashMap::newKeySet));
        unmet.put(column.name(), left);
        double other = column.levels().indexOf(SchemaFile.OTHER) + 1.0;
        return text -> {
            double code = decoder.decode(text);
            if (code == other) {
                left.remove(Spelling.of(text));
            }
            return code;
        };
    }
}

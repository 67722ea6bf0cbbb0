package org.larkspur.site.source;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

/** A source's rows, as its schema and its site's settings read them. */
final class DecodedRows implements RowSource {
    private final FormatReader reader;
    private final Schema schema;
    private final List<String> skip;
    private final Map<String, Set<String>> rareValues;
    private final boolean hasKinds;
    private FormatSurvey survey;

    DecodedRows(FormatReader reader, SchemaFile agreed) throws ImportException {
        this.reader = reader;
        this.schema = agreed.fit(reader.columns(), reader.partitions());
        this.skip = agreed.skip();
        this.hasKinds = !agreed.columns().isEmpty();
        this.rareValues = ColumnNames.byColumn(
                agreed.rare(),
                Stream.concat(reader.columns().stream(), skip.stream()).toList(),
                "<dataset>" + SchemaFile.RARE);
    }

    @Override
    public List<String> columns() {
        return schema.names();
    }

    @Override
    public Schema schema() {
        return schema;
    }

    @Override
    public boolean hasKeys() {
        return reader.hasKeys();
    }

    @Override
    public Map<String, String> currencies() throws IOException {
        return CurrencyNames.among(survey().units(), reader.durations(), columns());
    }

    @Override
    public boolean showsDecimalCommaAmongCommas() throws IOException {
        return reader.isSeparatedByCommas()
                && reader.format().decimal() == null
                && Character.valueOf(',').equals(survey().format().decimal());
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        Map<String, Format> formats = survey().byColumn(columns());

        long[] rows = {0};
        reader.read(
                schema.columns().stream()
                        .map(column -> fieldOf(column, formats.get(column.name())))
                        .toList(),
                (key, cells, from) -> {
                    rows[0]++;
                    sink.accept(key, cells, from);
                });
        if (!hasKinds) {
            survey().requireNoMonths();
        }
        Long stated = reader.format().rows();
        if (stated != null && stated != rows[0]) {
            throw new ImportException(
                    "it has %d rows, but \"rows\" in <dataset>%s says %d. Look for totals, copies or rows that were left out"
                            .formatted(rows[0], Format.SUFFIX, stated));
        }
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
        return new FormatReader.Field(
                column.name(), column.kind(), listed, levels, Decoders.of(column, rare, reader, format));
    }
}

package org.larkspur.site.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** Imitates the ways in which programs save a table of loans. */
enum ExportWriter {
    PANDAS,
    R_CSV,
    R_TABLE,
    EXCEL,
    GERMAN_EXCEL,
    WAREHOUSE,
    PANDAS_PARQUET,
    R_PARQUET,
    WAREHOUSE_PARQUET;

    static final int NO_SCORE = 9999;
    static final String SCHEMA = """
            {"columns": [{"name": "person", "kind": "text", "levels": ["JUR", "NAT", "Lump sum", "Bürge, privat"]},
              {"name": "amount", "kind": "number"}, {"name": "score", "kind": "number"},
              {"name": "opened", "kind": "date"}, {"name": "recovery", "kind": "number"}]}""";
    private static final List<String> PERSONS = List.of("JUR", "NAT", "Lump sum", "Bürge, privat");

    record Loan(long key, int person, double amount, int score, int opened) {
        List<Double> cells() {
            return List.of(person + 1.0, amount, score == NO_SCORE ? Double.NaN : score, (double) opened, Double.NaN);
        }
    }

    record Loans(List<Loan> rows, boolean keyed, boolean cents) {
        Loans part(int part, int parts) {
            return new Loans(rows.subList(part * rows.size() / parts, (part + 1) * rows.size() / parts), keyed, cents);
        }
    }

    /** What an owner would answer when asked for a setting. */
    Map<String, String> settings() {
        return Map.of("row_names", "true", "decimal", this == GERMAN_EXCEL ? "\",\"" : "\".\"");
    }

    /** Row names without a header cell, and whole amounts that are all like 12,500. */
    boolean isAmbiguous(Loans loans) {
        return this == R_TABLE || (!loans.cents && isExcel());
    }

    private boolean isExcel() {
        return this == EXCEL || this == GERMAN_EXCEL;
    }

    /** @param stem the file without its ending */
    void save(Loans loans, Path stem) throws IOException, SQLException {
        Files.createDirectories(stem.getParent());
        Path file = Path.of(stem + (this == WAREHOUSE ? ".csv.gz" : ".csv"));
        try (OutputStream out =
                this == WAREHOUSE ? new GZIPOutputStream(Files.newOutputStream(file)) : Files.newOutputStream(file)) {
            out.write(text(loans).getBytes(StandardCharsets.UTF_8));
        }
        String columns = switch (this) {
            case PANDAS_PARQUET ->
                "* REPLACE (score::DOUBLE AS score, opened::TIMESTAMP_NS AS opened, recovery::DOUBLE AS recovery), 2 * row_number() OVER () AS __index_level_0__";
            case R_PARQUET -> "* REPLACE (score::INTEGER AS score, recovery::BOOLEAN AS recovery)";
            case WAREHOUSE_PARQUET -> "* REPLACE (amount::DECIMAL(38, 2) AS AMOUNT, score::DECIMAL(38, 0) AS SCORE)";
            default -> "";
        };
        if (!columns.isEmpty()) {
            try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                    Statement statement = connection.createStatement()) {
                statement.execute("COPY (SELECT %s FROM '%s') TO '%s.parquet'".formatted(columns, file, stem));
            }
            Files.delete(file);
        }
    }

    private String text(Loans loans) {
        String header = (this == PANDAS ? "\t" : this == R_CSV ? "\"\"\t" : "") + "person\t"
                + (loans.keyed ? "key\t" : "") + "amount\tscore\topened\trecovery";
        List<String> lines = new ArrayList<>();
        lines.add(
                switch (this) {
                    case WAREHOUSE, WAREHOUSE_PARQUET -> header.toUpperCase(Locale.ROOT);
                    case R_CSV, R_TABLE -> header.replaceAll("\\w+", "\"$0\"");
                    case EXCEL, GERMAN_EXCEL -> "\uFEFF" + header;
                    default -> header;
                });
        for (Loan loan : loans.rows) {
            lines.add(line(loan, lines.size(), loans));
        }
        if (isExcel()) {
            String sum = amount(loans.rows.stream().mapToDouble(Loan::amount).sum(), loans);
            lines.add((this == EXCEL ? "Total\t" : "Summe\t") + (loans.keyed ? "\t" : "") + sum + "\t\t\t");
        }
        String end = isExcel() ? "\r\n" : "\n";
        return (String.join(end, lines) + end)
                .replace('\t', this == GERMAN_EXCEL ? ';' : this == WAREHOUSE ? '|' : ',');
    }

    private String line(Loan loan, int number, Loans loans) {
        boolean isR = this == R_CSV || this == R_TABLE;
        String person = PERSONS.get(loan.person);
        String dates = this == EXCEL ? "M/d/yyyy" : this == GERMAN_EXCEL ? "dd.MM.yyyy" : "yyyy-MM-dd";
        return (isR ? "\"" + number + "\"\t" : this == PANDAS ? (number - 1) + "\t" : "")
                + String.join(
                        "\t",
                        isR || person.contains(",") ? "\"" + person + "\"" : person,
                        (loans.keyed ? loan.key + "\t" : "") + amount(loan.amount, loans),
                        loan.score + (this == PANDAS ? ".0" : ""),
                        DateTimeFormatter.ofPattern(dates, Locale.ROOT).format(LocalDate.ofEpochDay(loan.opened)),
                        this == WAREHOUSE ? "\\N" : this == R_CSV ? "NA" : "");
    }

    private String amount(double amount, Loans loans) {
        String digits = String.format(
                this == GERMAN_EXCEL ? Locale.GERMANY : Locale.US,
                (isExcel() ? "%," : "%") + (loans.cents ? ".2f" : ".0f"),
                amount);
        return this == EXCEL ? "\"" + digits + "\"" : digits;
    }
}

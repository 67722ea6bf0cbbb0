package org.larkspur.cli.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Subcommand;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.SiteNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "generate",
        description = "Writes synthetic loan data for 14 lenders and 3 partners.",
        footer = {
            "  larkspur generate --rows 100000 --out synthetic",
            "  larkspur generate --rows 100000 --seed 2 --out synthetic --csv --npy pooled"
        })
public final class GenerateCommand extends Subcommand {
    @Option(
            names = "--rows",
            required = true,
            paramLabel = "N",
            description = "Borrowers in all. Below 100000, the smallest lender refuses much.")
    private long rows;

    @Option(names = "--seed", defaultValue = "1", paramLabel = "S", description = "The same seed gives the same data.")
    private long seed;

    @Option(
            names = "--book",
            paramLabel = "KIND",
            description =
                    "dense, the default, has scaled random numbers. tape has cents, rates, counts, flags and gaps.")
    private Book kind = Book.DENSE;

    @Option(
            names = "--keys",
            paramLabel = "KIND",
            description =
                    "ranges, the default, can be joined as it is. real has hashed borrowers, repeats and misses, and must be linked.")
    private Keys keys = Keys.RANGES;

    @Option(
            names = "--missing",
            paramLabel = "SHARE",
            description = "Leave this share of the loans' dense cells empty.")
    private double missing;

    @Option(names = "--out", paramLabel = "DATA", description = "Gets one folder for each site.")
    private Path out;

    // Gains files that any tool can read. Off because Parquet keeps the columns' types and needs no parsing. Turn it
    // on to look at the rows, or to try the CSV import. The gain was not measured, and no journal entry covers it.
    @Option(names = "--csv", description = "Write CSV instead of Parquet.")
    private boolean csv;

    @Option(names = "--npy", paramLabel = "FOLDER", description = "Also write the pooled matrices there, for NumPy.")
    private Path npy;

    @Option(
            names = "--slice",
            arity = "2",
            paramLabel = "I N",
            hideParamSyntax = true,
            description = "Write only the I-th of N runs of rows for NumPy.")
    private int[] slice = {1, 1};

    @Option(
            names = "--store",
            paramLabel = "SITE.json",
            description = "Put that site's share straight into its store, before its first start.")
    private Path store;

    @Override
    protected void run() throws IOException {
        if (rows < LoanBook.FEWEST_ROWS) {
            throw new CommandFailure(Exit.USAGE, "--rows is at least " + LoanBook.FEWEST_ROWS);
        }
        if (out == null && npy == null && store == null) {
            throw new CommandFailure(Exit.USAGE, "Say where to: --out, --npy or --store");
        }
        if (slice.length != 2 || slice[0] < 1 || slice[0] > slice[1]) {
            throw new CommandFailure(Exit.USAGE, "--slice takes I and N, with I from 1 to N");
        }
        if (keys == Keys.REAL && (npy != null || store != null)) {
            throw new CommandFailure(Exit.USAGE, "--keys real goes only with --out");
        }
        LoanBook book = new LoanBook(kind, rows, seed, missing, keys);
        if (out != null) {
            new DataFolder(book, csv ? FileFormat.CSV : FileFormat.PARQUET).write(out);
        }
        if (npy != null) {
            PooledCopy.slice(book, slice[0], slice[1]).write(npy);
        }
        if (store != null) {
            stock(SiteConfig.read(store), book);
        }
    }

    private void stock(SiteConfig site, LoanBook book) throws IOException {
        Map<DatasetName, RowSource> datasets = GeneratedRows.of(book, site.name());
        if (datasets.isEmpty()) {
            throw new CommandFailure(Exit.USAGE, "The sites are lender-01 to lender-14 and partner-1 to partner-3");
        }
        SiteNode.stock(site, datasets);
    }
}

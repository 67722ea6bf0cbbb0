package org.larkspur.cli.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "generate", description = "Writes synthetic loan data for 14 lenders and 3 partners.")
public final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(
            names = "--rows",
            required = true,
            paramLabel = "N",
            description = "Borrowers in all. Below 100000, the smallest lender refuses much.")
    private long rows;

    @Option(names = "--seed", defaultValue = "1", paramLabel = "S", description = "The same seed gives the same data.")
    private long seed;

    @Option(names = "--out", required = true, paramLabel = "DATA", description = "Gets one folder for each site.")
    private Path out;

    @Option(names = "--csv", description = "Write CSV instead of Parquet.")
    private boolean csv;

    @Option(names = "--npy", paramLabel = "FOLDER", description = "Also write the pooled matrices there, for NumPy.")
    private Path npy;

    @Override
    public Integer call() throws IOException {
        if (rows < LoanBook.FEWEST_ROWS) {
            throw new ParameterException(command.commandLine(), "--rows is at least " + LoanBook.FEWEST_ROWS);
        }
        LoanBook book = new LoanBook(rows, seed);
        new DataFolder(book, csv ? FileFormat.CSV : FileFormat.PARQUET).write(out);
        if (npy != null) {
            new PooledCopy(book).write(npy);
        }
        return 0;
    }
}

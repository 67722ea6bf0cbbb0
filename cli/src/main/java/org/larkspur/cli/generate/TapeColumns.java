package org.larkspur.cli.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.larkspur.cli.generate.DatasetRecipe.Column;

/**
 * The columns of a loan tape: each {@link TapeField} for each kind of account, such as {@code card_balance}.
 *
 * <p>A cell is its field's curve at a normal score. The score mixes the borrower's factors, the state of the account,
 * the field's topic within the account, and noise. So a balance is close to last month's, and less close to the
 * account's arrears. A borrower without such an account has a gap in all its fields.
 */
final class TapeColumns {
    /** @param absent the share of borrowers who have no such account */
    record Account(String name, double absent, double typicalBalance) {}

    static final List<Account> ACCOUNTS = List.of(
            new Account("loan", 0, 14_000),
            new Account("current", 0, 2_500),
            new Account("household", 0, 60_000),
            new Account("revolving", 0, 7_000),
            new Account("card", 0.08, 3_000),
            new Account("instalment", 0.15, 9_000),
            new Account("overdraft", 0.25, 600),
            new Account("retail", 0.35, 800),
            new Account("auto", 0.45, 12_000),
            new Account("mortgage", 0.55, 160_000));

    private static final double FACTOR_DECAY = 0.78;
    private static final double LENDER_SHIFT = 0.15;

    // Shares of the variance of a topic's score.
    private static final double FROM_FACTORS = 0.35;
    private static final double FROM_ACCOUNT = 0.2;
    private static final double FROM_TOPIC = 1 - FROM_FACTORS - FROM_ACCOUNT;

    private TapeColumns() {}

    /** Field by field, so that the columns of one field lie side by side. */
    static List<Column> of(List<TapeField> fields, List<Account> accounts, SplittableRandom design) {
        long seed = design.nextLong();
        List<Column> columns = new ArrayList<>();
        for (TapeField field : fields) {
            for (Account account : accounts) {
                columns.add(column(field, account, seed));
            }
        }
        return columns;
    }

    /** A partner's 40 columns. Partners know every borrower, so only single fields have gaps. */
    static List<Column> ofPartner(String dataset, SplittableRandom design) {
        List<Column> columns = new ArrayList<>(of(TapeField.ALL, List.of(new Account(dataset, 0, 4_000)), design));
        columns.addAll(of(TapeField.ALL.subList(0, 4), List.of(new Account(dataset + "_joint", 0, 1_500)), design));
        return columns;
    }

    private static Column column(TapeField field, Account account, long seed) {
        String held = account.name() + " account";
        String topic = account.name() + " " + field.topic();
        SplittableRandom design = new SplittableRandom(seed + topic.hashCode());
        double[] loadings = Outcomes.direction(design, FACTOR_DECAY);
        double[] shifts = new double[LoanBook.LENDERS];
        Arrays.setAll(shifts, _ -> LENDER_SHIFT * design.nextGaussian());
        double ownNoise = Math.sqrt(1 - field.closeness() * field.closeness());
        return new Column(account.name() + "_" + field.name(), (borrower, noise, _) -> {
            SplittableRandom ofAccount = borrower.noise(held);
            if (ofAccount.nextDouble() < account.absent()) {
                return Double.NaN;
            }
            double shared = Math.sqrt(FROM_FACTORS) * borrower.score(loadings)
                    + Math.sqrt(FROM_ACCOUNT) * ofAccount.nextGaussian()
                    + Math.sqrt(FROM_TOPIC) * borrower.noise(topic).nextGaussian();
            double score = shifts[borrower.lender()] + field.closeness() * shared + ownNoise * noise.nextGaussian();
            return field.curve().at(score, account.typicalBalance(), noise);
        });
    }
}

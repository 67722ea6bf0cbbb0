package org.larkspur.cli.generate;

import java.util.List;
import java.util.SplittableRandom;

/**
 * One thing that a loan tape says of an account.
 *
 * @param topic fields of one topic move together
 * @param closeness the correlation of this field's score with its topic's
 */
record TapeField(String name, String topic, double closeness, Curve curve) {
    @FunctionalInterface
    interface Curve {
        /** The cell for a standard normal score, in an account whose typical balance is {@code scale}. */
        double at(double score, double scale, SplittableRandom noise);

        /** This curve above a score, and one fixed value below it. */
        default Curve above(double cut, double otherwise) {
            return (score, scale, noise) -> score > cut ? at(score, scale, noise) : otherwise;
        }

        default Curve withGaps(double share) {
            return (score, scale, noise) -> noise.nextDouble() < share ? Double.NaN : at(score, scale, noise);
        }
    }

    /** Thirty-six fields. The later ones are sparser, and the last flag is set for about 3 accounts in 1,000. */
    static final List<TapeField> ALL = List.of(
            new TapeField("balance", "size", 0.99, cents(1, 1.1)),
            new TapeField("balance_last_month", "size", 0.99, cents(1, 1.1)),
            new TapeField("balance_last_year", "size", 0.85, cents(0.9, 1.2)),
            new TapeField("highest_balance", "size", 0.93, amount(1.6, 1, 1)),
            new TapeField("limit", "size", 0.8, amount(2.5, 0.8, 100)),
            new TapeField("payment_due", "size", 0.9, cents(0.03, 0.9)),
            new TapeField("last_payment", "flow", 0.8, cents(0.04, 1.7).above(-1.4, 0)),
            new TapeField("paid_12m", "flow", 0.9, cents(0.45, 1.3)),
            new TapeField("interest_rate", "price", 0.95, rate(9.5, 0.45, 2)),
            new TapeField("apr", "price", 0.95, rate(11, 0.45, 1)),
            new TapeField("utilisation", "use", 0.95, share(3)),
            new TapeField("peak_utilisation", "use", 0.85, share(2)),
            new TapeField("term_months", "age", 0.4, years()),
            new TapeField("age_months", "age", 0.9, rate(40, 0.8, 0)),
            new TapeField("months_since_review", "age", 0.5, rate(7, 0.8, 0)),
            new TapeField("score", "arrears", -0.7, points()),
            new TapeField("payments_12m", "flow", 0.6, count(10, 0.3)),
            new TapeField("transactions_3m", "flow", 0.7, count(14, 1.1)),
            new TapeField("accounts_ever", "demand", 0.7, count(4, 0.5)),
            new TapeField("accounts_open", "demand", 0.8, count(2, 0.5)),
            new TapeField(
                    "months_since_enquiry", "demand", -0.7, rate(5, 0.8, 0).withGaps(0.12)),
            new TapeField("direct_debit", "flow", 0.4, flag(-0.4)),
            new TapeField("enquiries_12m", "demand", 0.9, count(1.1, 0.8)),
            new TapeField("fixed_rate", "price", 0.4, flag(0)),
            new TapeField("opened_24m", "demand", 0.85, count(0.7, 0.7)),
            new TapeField("fees_12m", "use", 0.6, cents(0.004, 1.4).above(0.2, 0)),
            new TapeField("verified", "size", 0.3, flag(0.3)),
            new TapeField(
                    "months_since_arrears", "arrears", 0.8, rate(60, -0.9, 0).above(0.4, Double.NaN)),
            new TapeField("late_30_days", "arrears", 0.9, count(0.2, 1.2)),
            new TapeField("payment_to_income", "size", 0.6, rate(0.04, 0.9, 4).withGaps(0.01)),
            new TapeField("joint", "size", 0.3, flag(1.1)),
            new TapeField("late_90_days", "arrears", 0.9, count(0.03, 1.5)),
            new TapeField("past_due", "arrears", 0.9, cents(0.002, 2).above(1.6, 0)),
            new TapeField("forbearance", "arrears", 0.7, flag(1.9)),
            new TapeField("disputed", "use", 0.3, flag(2.3)),
            new TapeField("written_off", "arrears", 0.8, flag(2.75)));

    static double rounded(double value, int decimals) {
        double unit = Math.powExact(10, decimals);
        return Math.round(value * unit) / unit;
    }

    /** Log-normal, with a median that is a multiple of the account's typical balance. */
    private static Curve cents(double median, double spread) {
        return (score, scale, _) -> rounded(scale * median * Math.exp(spread * score), 2);
    }

    private static Curve amount(double median, double spread, int step) {
        return (score, scale, _) -> step * Math.ceil(scale * median * Math.exp(spread * score) / step);
    }

    private static Curve rate(double median, double spread, int decimals) {
        return (score, _, _) -> rounded(median * Math.exp(spread * score), decimals);
    }

    private static Curve share(int decimals) {
        return (score, _, _) -> rounded(Borrower.percentile(1.3 * score - 0.2), decimals);
    }

    private static Curve years() {
        return (score, _, _) -> 12 * Math.clamp(Math.rint(4 + 1.3 * score), 1, 7);
    }

    private static Curve points() {
        return (score, _, _) -> Math.clamp(Math.rint(700 + 55 * score), 300, 850);
    }

    private static Curve flag(double cut) {
        return (score, _, _) -> score > cut ? 1 : 0;
    }

    /** Poisson, at a log-normal rate. */
    private static Curve count(double median, double spread) {
        return (score, _, noise) -> {
            int events = 0;
            double left = median * Math.exp(spread * score) - noise.nextExponential();
            for (; left > 0; left -= noise.nextExponential()) {
                events++;
            }
            return events;
        };
    }
}

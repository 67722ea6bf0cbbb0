package org.larkspur.algebra.fragment;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.RefusalDetail;
import org.larkspur.algebra.id.SiteId;

/** Why a site will not answer. Only the constant crosses the boundary; the words are added at the coordinator. */
public enum Refusal implements Answer {
    FEW_ROWS_IN_CELL(
            ErrorCode.TOO_FEW_ROWS,
            "a cell of this aggregate rests on too few rows",
            "Merge rare categories, widen the cohort, or leave out sparse columns. A few missing cells have the same effect: fill them in with replace(target=X, pattern=NaN, replacement=0)."),
    FEW_ROWS_IN_SEGMENT(
            ErrorCode.TOO_FEW_ROWS,
            "a bin, a level, a flag or a sparse column of this aggregate has only a few rows in one of the site's segments or folds, even if this cohort leaves that out",
            "Use wider bins or fewer folds, leave out rare columns, or do without 'where'. Validate a model on the segments that it was fitted with. The site's log names the segment to its owner, who can declare coarser ones."),
    FEW_NEW_ROWS(
            ErrorCode.TOO_FEW_ROWS,
            "a bin, a level, a flag, a class of the label or a sparse column of this aggregate has only a few rows in the site's latest batches",
            "Prepare or fit the model again, so that it gets wider bins, or keep to a segment that those batches do not touch, or leave out rare columns or that site. It passes once the site appends enough such rows. The site's log names the batch to its owner."),
    DOMINATED_CELL(
            ErrorCode.TOO_FEW_ROWS,
            "a few rows dominate a cell of this aggregate",
            "Cap or take the logarithm of heavy-tailed columns, and soften steep weights: a row counts only if its term does."),
    NARROW_FILTER(
            ErrorCode.TOO_FEW_ROWS,
            "a row filter takes, or leaves out, only a few rows",
            "Choose a filter with at least 50 rows on each side, or none, at every site. A 0/1 factor is a filter, "
                    + "and so is an ifelse that jumps or mixes columns: write max(a, 0) for a * (a > 0)."),
    NEARLY_CONSTANT(
            ErrorCode.TOO_FEW_ROWS,
            "a summed column is the same in all but a few rows",
            "Merge rare categories, or leave the column out."),
    NEAR_COPY(
            ErrorCode.TOO_FEW_ROWS,
            "a column says what an earlier one says, or has its gaps, in all but a few rows of the site, or of a segment, a bin or a batch",
            "Use the earlier column, or wider bins and no 'where'. Its owner can make the two agree, or publish only one."),
    CLOSE_BINS(
            ErrorCode.TOO_FEW_ROWS,
            "a bin of this aggregate could differ from another job's by only a few rows",
            "Prepare or fit the model again, so that it gets bins that this site allows."),
    FEW_ROWS_IN_PAIR(
            ErrorCode.TOO_FEW_ROWS,
            "two columns of this aggregate, or a column and the label, together single out a few rows, such as those that have both a flag and an amount, or the defaults in a bin or beyond a clip",
            "Leave out the rarest flags and the sparsest amounts, or use wider bins and no clips. If the label is a rare flag, ask the site's owner to declare it under 'outcomes'."),
    FINE_FOLDS(
            ErrorCode.TOO_FEW_ROWS,
            "the random folds of this aggregate, taken together, would cut the site's rows into parts of too few",
            "Use fewer folds, and give each seed aggregates of its own: the counts of folds of different seeds multiply."),
    RARE_EXTREME(
            ErrorCode.TOO_FEW_ROWS,
            "too few rows share this minimum or maximum",
            "Count the rows beyond a threshold instead. For a scale or a step size, use a mean or a deviation."),
    SMALL_DATASET(
            ErrorCode.TOO_FEW_ROWS,
            "the site holds too few rows of a dataset to tell anything of it, even how many",
            "Ask the site's owner to publish it with more rows."),
    UNCERTIFIED_CELL(
            ErrorCode.TOO_FEW_ROWS,
            "a cell of this masked product cannot be shown to rest on enough rows, none of them dominant",
            "Leave out one side's sparse or heavy-tailed columns, merge rare categories, or widen the cohort."),
    FEW_SHARED_ROWS(
            ErrorCode.TOO_FEW_ROWS,
            "a filter or sparse column of this masked product takes, or leaves out, too few rows of one at the other site, or too few of its large values",
            "Merge rare categories, or choose filters that differ in at least 50 rows, or none, at every lender."),
    UNCERTIFIED_SUM(
            ErrorCode.TOO_FEW_ROWS,
            "a cell of this sum over two sites' columns cannot be shown to rest on enough rows, none of them dominant",
            "Take smaller steps or add a penalty, since steep coefficients leave few rows with a residual. Or centre the columns, cap heavy tails, and merge rare categories. A score with only a few values can be validated only if none of them is rare."),
    SCORE_OUT_OF_RANGE(
            ErrorCode.NUMERICALLY_UNSTABLE,
            "a row's score is not finite, or the partner's part of it is more than 493 from its mean",
            "Standardize the columns, cap heavy tails, and take smaller steps. If the columns separate the classes or nearly repeat each other, add a penalty."),
    LABEL_NOT_BINARY(
            ErrorCode.CROSS_SITE_ROWS,
            "a logit on two sites' columns needs a label of 0 or 1 in every row",
            "Leave out the rows without one, or test the label, as in y > 0."),
    OUT_OF_RANGE(
            ErrorCode.NUMERICALLY_UNSTABLE,
            "a column of this masked product has missing or infinite values, or does not fit the fixed-point range",
            "Replace missing values, and rescale columns beyond 1e130 or below 1e-130."),
    ROUNDING_DECIDES(
            ErrorCode.NUMERICALLY_UNSTABLE,
            "some rows are within rounding of a jump, a pole or a clamp in this aggregate",
            "Put a threshold between two possible values, and do not divide by what may be zero."),
    NOT_OPTED_IN(
            ErrorCode.CROSS_SITE_ROWS,
            "the site's policy does not allow masked exchange with the other site",
            "The owners of both sites must opt in."),
    DEALER_NOT_NAMED(
            ErrorCode.CROSS_SITE_ROWS,
            "the site's policy does not name the dealer of this joined sum",
            "The owners of both sites must name the same dealer under 'dealers', in the policy and in the configuration."),
    DEALER_OR_PEER_LOST(
            ErrorCode.SITE_UNREACHABLE,
            "for two minutes the site could not keep up its links to the partner and to a dealer of a joined sum",
            "Ask the operators to check that a dealer which both sites name is running, that its port and the partner's can be reached, and what the sites' logs say."),
    PEER_LOST(
            ErrorCode.SITE_UNREACHABLE,
            "the site could not keep up a link to the other site of a masked product",
            "Ask the two sites' operators to check that the partner's port can be reached, and what their logs say: a certificate may be revoked or expired, or the partner's mark_dir full."),
    DIFFERENT_KEYS(
            ErrorCode.KEY_MISMATCH,
            "the datasets do not have the same keys",
            "Ask the site's owner to publish them for the same borrowers."),
    KEYS_INTERLEAVE(
            ErrorCode.KEY_MISMATCH,
            "a lender's keys are not one unbroken range of the partner's, since the lenders' keys interleave",
            "Have the datasets linked: the partner's policy names its dataset under \"links\", and each lender's names the partner under \"shares_borrowers_with\". Work that needs no masked product runs as it is."),
    BORROWERS_NOT_SHARED(
            ErrorCode.KEY_MISMATCH,
            "the partner's dataset has no rows for this lender's, since the lender does not share its borrowers with that partner",
            "Ask the lender's owner to name the partner under \"shares_borrowers_with\" in its policy, or leave the lender out of the job."),
    LINK_PENDING(
            ErrorCode.KEY_MISMATCH,
            "the partner's dataset and a lender's are not yet linked at their latest versions",
            "The two sites link by themselves once both are up. Try again shortly, or leave the lender out of the job."),
    RANGE_NOT_ADMITTED(
            ErrorCode.POLICY_DENIED,
            "a lender whose borrowers are in this linked dataset does not admit this analyst, this script, or its own dataset",
            "Ask that lender's owner for access, or leave the lender out of the job."),
    FEW_RANGES(
            ErrorCode.POLICY_DENIED,
            "a lender's policy wants its borrowers in this linked dataset pooled with those of more lenders",
            "Name more lenders in the job's \"sites\", or ask the lenders' owners about \"least_lenders\"."),
    LINK_REFUSED(
            ErrorCode.KEY_MISMATCH,
            "the partner's dataset cannot be linked with this lender's latest rows",
            "The two sites' logs tell their owners why. Most often the link would add or drop only a few people, and it is made once either site has published more. Until then, leave the lender out of the job."),
    NOT_LINKED(
            ErrorCode.KEY_MISMATCH,
            "the dataset has a row for each of the lenders' rows, and none of the job's lenders is linked with it",
            "Name some lenders in the job too. Each must name this site under \"shares_borrowers_with\" in its policy."),
    DUPLICATE_KEY(
            ErrorCode.KEY_MISMATCH,
            "two rows of a dataset have the same key",
            "Ask the site's owner to publish it with one row for each borrower, or without keys if it is never joined."),
    NOT_ADMITTED(
            ErrorCode.POLICY_DENIED,
            "the site's policy does not admit this script with these arguments, or else this analyst or dataset",
            "Use the library, or ask the site's owner for access or an approval. A script that declares its arguments is approved once for all their values: see docs/library.md. Any other needs 'larkspur approve', again after an upgrade."),
    UNAPPROVED_LIBRARY(
            ErrorCode.POLICY_DENIED,
            "the site's policy does not admit this version of the library",
            "Ask the site's owner to run 'larkspur library', which shows the scripts and what to add to the policy."),
    UNFIT_ARGUMENT(
            ErrorCode.SCRIPT_ERROR,
            "an argument does not fit its type, or the site's columns",
            "Check the names and levels with 'larkspur datasets'. One formula cannot mix two sites' columns."),
    UNDECLARED_COHORT(
            ErrorCode.POLICY_DENIED,
            "a condition in 'where', or the folds, cut the rows in a way that the site's policy does not declare",
            "Keep to the site's segments, and to at most 10 folds. A cohort cannot test site(...). Or ask the site's owner to add the column and its cut points to 'segments' in the policy, or the seed to 'fold_seeds'."),
    SMALL_SEGMENT(
            ErrorCode.POLICY_DENIED,
            "the site's declared segments and this job's folds, taken together, cut its rows into parts of which one is too small, even if this job leaves it out",
            "Use fewer folds, or no segments. Test a cut point with < or >=, since any other test makes a part of the rows that lie on it. Or ask the site's owner, whose log names the part, for fewer or coarser 'segments', with rare levels pooled and rare gaps filled."),
    SMALL_BATCH(
            ErrorCode.POLICY_DENIED,
            "too few of the site's rows have changed with its latest publication or erasure, in all or in one of its segments or folds",
            "Use fewer folds, or no segments. It passes once enough further loans have come or gone: the site tells its owner how many."),
    UNDECLARED_COLUMN(
            ErrorCode.POLICY_DENIED,
            "a derived column or label is not one that the site's policy admits",
            "Use a stored column c, log(c), log(1 + c), sqrt(c), c ^ 2, c * d, c / d, is.nan(c), or a test of one column's levels or segments. Or ask the site's owner to list your formula under 'derived' in the policy."),
    FEW_ROWS_DIFFER(
            ErrorCode.POLICY_DENIED,
            "a derived column or label tests a column that has a rare level or a few gaps, or divides by one in which a few rows stand out",
            "Use the stored column, or ask the site's owner to list your formula under 'derived' in the policy."),
    RARE_VALUE(
            ErrorCode.POLICY_DENIED,
            "a logarithm, a root, a square or a divisor is of a column that has only a few different values, and a handful of rows with another value or a gap",
            "Use the stored column. Or ask the site's owner to pool its rare values, or to list your formula under 'derived' in the policy."),
    SPARSE_FACTOR(
            ErrorCode.POLICY_DENIED,
            "a product or a ratio has a flag, or a column that is mostly 0, and the site's policy does not list it",
            "Use the stored columns, or ask the site's owner to list your formula under 'derived' in the policy."),
    UNDECLARED_GROUPING(
            ErrorCode.POLICY_DENIED,
            "the rows are grouped by a derived number that the site's policy does not list",
            "Group by a stored column, or ask the site's owner to list your formula under 'derived' in the policy."),
    UNDECLARED_WEIGHT(
            ErrorCode.POLICY_DENIED,
            "the weight or the offset is not one that the site's policy lists",
            "Ask the site's owner to list it under 'weights' in the policy."),
    CLASS_WEIGHTS(
            ErrorCode.POLICY_DENIED,
            "a class has the weight 0, or the classes are weighed of a label that is not 0 or 1 in every row",
            "Give each class a weight above 0, and a label with two classes. For any other weight, ask the site's owner to list its formula under 'weights' in the policy."),
    TYPED_IN(
            ErrorCode.POLICY_DENIED,
            "numbers that would meet the rows, such as coefficients or a fill, were typed in, or come from a job without this site",
            "Fit the model again with this site's rows, and let the fit learn its fills. To use fixed numbers, ask the site's owner to list their formula under 'derived' in the policy."),
    EXTREME_SCALE(
            ErrorCode.POLICY_DENIED,
            "the script scales the rows by more than 1e270, up or down, where underflow or overflow would pick some out",
            "Rescale the columns, and check the pooled values by which the script multiplies or divides."),
    NOT_ROUND(
            ErrorCode.POLICY_DENIED,
            "a penalty or a share that decides how rows are scored has more than one significant digit, or a power is no multiple of 0.1",
            "Give a number such as 0.3 or 20. If it is a model's penalty, fit the model again with it."),
    NOT_OF_THE_PROCEDURE(
            ErrorCode.POLICY_DENIED,
            "the aggregate goes beyond the columns, the cohort or the operators that the procedure declares",
            "Ask the script's author to take rows only from its arguments, and to declare what it uses: see docs/library.md."),
    VERSION_GONE(
            ErrorCode.VERSION_UNAVAILABLE,
            "the site no longer holds the data version that the job pinned",
            "Submit the job again."),
    TOO_LARGE(
            ErrorCode.LIMIT_EXCEEDED,
            "the aggregate needs more memory or arithmetic than the site allows",
            "Use fewer columns, or split the aggregate."),
    LARGE_CATALOG(
            ErrorCode.LIMIT_EXCEEDED,
            "the names of the site's columns and levels are more than the coordinators keep",
            "Ask the site's owner to publish this dataset with fewer levels, or shorter names."),
    OUTSIDE_TERMS(
            ErrorCode.NUMERICALLY_UNSTABLE,
            "a descent cannot run ahead, since a label, a weight or a score is missing or out of range",
            "Run the loop one iteration at a time."),
    FEW_LENDERS(
            ErrorCode.POLICY_DENIED,
            "the site's policy wants its rows pooled with those of more lenders",
            "Name more lenders in the job's \"sites\", or ask the site's owner about \"least_lenders\"."),
    MALFORMED(ErrorCode.INTERNAL, "the site could not run the fragment", "Report this to the consortium's operator.");

    private final ErrorCode code;
    private final String reason;
    private final String hint;

    Refusal(ErrorCode code, String reason, String hint) {
        this.code = code;
        this.reason = reason;
        this.hint = hint;
    }

    public LarkspurException by(SiteId site) {
        return by(List.of(site));
    }

    /** The message names the first. */
    public LarkspurException by(List<SiteId> sites) {
        List<String> names = sites.stream().map(SiteId::name).toList();
        boolean isOfTheSite = this != FEW_LENDERS
                && (code == ErrorCode.TOO_FEW_ROWS
                        || code == ErrorCode.POLICY_DENIED
                        || code == ErrorCode.KEY_MISMATCH);
        return new LarkspurException(
                code,
                names.getFirst() + " refused: " + reason,
                hint,
                LarkspurException.NO_LINE,
                Optional.of(new RefusalDetail(
                        name(), names.getFirst(), names.subList(1, names.size()), isOfTheSite, List.of())));
    }

    public boolean isCauseOf(LarkspurException failure) {
        return failure.refusal().filter(detail -> detail.rule().equals(name())).isPresent();
    }

    public ErrorCode code() {
        return code;
    }

    public String reason() {
        return reason;
    }
}

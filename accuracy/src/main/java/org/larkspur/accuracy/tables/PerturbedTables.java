package org.larkspur.accuracy.tables;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/** Answers one perturbed run's questions about its X'X and its columns' sums from the script's own, with the errors that the run's cells would add. */
public final class PerturbedTables {
    private static final int TABLES_REMEMBERED = 16;

    private final OwnTables own;
    private final Draw draw;

    /** By the question without its factor. A table for which none is found is the run's own from then on. */
    private final Lru<List<Object>, Optional<Found>> found = new Lru<>(TABLES_REMEMBERED);

    /**
     * @param question on the script's own columns, or on another run's
     * @param withErrors makes the run's reply of the reply to that, without and with its errors of adding. It is empty if the run needs a table of its own after all, and must ask again
     */
    public record StandIn(Question question, BiFunction<Reply, Reply, Optional<Reply>> withErrors) {}

    /** @param ofProducts empty for a table that the centre gets, since that tells its columns' sizes itself */
    private record Found(OwnTables.Twin twin, Optional<TableErrors> ofProducts) {}

    public PerturbedTables(OwnTables own, Draw draw) {
        this.own = own;
        this.draw = draw;
    }

    /** @param forTheSites gives a question with the run's perturbed cells */
    public Optional<StandIn> standInFor(Question question, UnaryOperator<Question> forTheSites) {
        Fragment fragment = question.fragment();
        if (!OwnTables.isWideTable(fragment)) {
            return own.sums().standInFor(question, draw, forTheSites);
        }
        return found.find(keyOf(fragment))
                .orElseGet(() -> found.keep(keyOf(fragment), search(fragment)))
                .map(table -> new StandIn(
                        new Question(
                                fragment.with(
                                        fragment.cohort(), table.twin.own().operands()),
                                question.sites(),
                                question.origin()),
                        (_, reply) -> withErrors(fragment, table, reply)));
    }

    private Optional<Found> search(Fragment fragment) {
        Optional<Found> table = own.twinOf(fragment, draw)
                .filter(twin -> twin.errors().stream().anyMatch(errors -> errors.relative() > 0))
                .flatMap(twin -> fragment instanceof Fragment.Moments
                        ? Optional.of(new Found(twin, Optional.empty()))
                        : own.errorsOfProducts(twin, draw).map(errors -> new Found(twin, Optional.of(errors))));
        table.ifPresent(known -> own.standsIn(known.twin));
        return table;
    }

    private Optional<Reply> withErrors(Fragment asked, Found table, Reply reply) {
        Optional<Reply> moved = switch (reply) {
            case Reply.Refused _ -> Optional.of(reply);
            case Reply.Value(Matrix product, Optional<Matrix> balances) ->
                table.ofProducts.map(errors -> new Reply.Value(
                        errors.addedTo(product, ((Fragment.KeptGramProduct) asked).factor()), balances));
            case Reply.Table(MomentTable moments, Optional<Matrix> balances) ->
                own.errorsOf(table.twin, moments, draw)
                        .map(errors -> new Reply.Table(errors.addedTo(moments), balances));
        };
        if (moved.isEmpty()) {
            found.keep(keyOf(asked), Optional.empty());
        }
        return moved;
    }

    private static List<Object> keyOf(Fragment fragment) {
        return List.of(fragment.getClass(), fragment.cohort(), OwnTables.columnsOf(fragment));
    }
}

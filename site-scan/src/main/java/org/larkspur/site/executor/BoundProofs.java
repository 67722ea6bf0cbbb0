package org.larkspur.site.executor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.BoundProof;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.PlainAggregates;
import org.larkspur.site.scan.Request;

/**
 * Spares the counts of {@link Bound}s their passes, by {@link BoundProof}. A column's statistics do not tell its gaps from infinities,
 * so the first wide bound on filled columns has the dataset searched for those, once for all jobs. The finding never leaves.
 */
final class BoundProofs {
    private static final int MOST_REMEMBERED = 1024;

    /** The search reads every column, so a bound on less than one in so many does not start it. */
    private static final int FEWEST_OF_COLUMNS = 8;

    private final PlainAggregates plain;
    private final Cache<Searched, CompletableFuture<Boolean>> withoutInfinities = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .build();

    private record Searched(DataVersion version, DatasetName dataset) {}

    BoundProofs(PlainAggregates plain) {
        this.plain = plain;
    }

    /** Empty if the fragment needs more than is known already. */
    Optional<Verdict> settle(Request request, Fragment fragment) {
        return BoundProof.settle(request.rules(), request, known(request), fragment);
    }

    /** The fragments, or simpler ones with the same answers. */
    CompletableFuture<List<Fragment>> simplify(Request request, List<Fragment> fragments) {
        CompletableFuture<?> searched = CompletableFuture.allOf(fragments.stream()
                .flatMap(fragment -> Bound.countedBy(fragment).stream())
                .filter(bound -> !BoundProof.holds(request, known(request), bound))
                .filter(bound -> BoundProof.holds(request, _ -> true, bound))
                .flatMap(bound -> bound.value().datasets().stream()
                        .filter(dataset -> request.table(dataset).cols()
                                <= FEWEST_OF_COLUMNS * bound.value().cols()))
                .distinct()
                .map(dataset -> search(request, dataset))
                .toArray(CompletableFuture[]::new));
        // A search ends on a scan thread, which must not plan the passes of all the jobs that waited.
        return (searched.isDone() ? searched : searched.thenRunAsync(() -> {}, Thread::startVirtualThread))
                .thenApply(_ -> fragments.stream()
                        .map(fragment -> BoundProof.simplify(request, known(request), fragment))
                        .toList());
    }

    private Predicate<DatasetName> known(Request request) {
        return dataset -> {
            var found = withoutInfinities.getIfPresent(
                    new Searched(request.snapshot().version(), dataset));
            return found != null && found.getNow(false);
        };
    }

    /** It does not fail. A search that is cancelled is forgotten, and those who waited for it take their own passes. */
    private CompletableFuture<Boolean> search(Request request, DatasetName dataset) {
        Searched key = new Searched(request.snapshot().version(), dataset);
        RowExpr cells = RowExpr.source(dataset, request.table(dataset).cols());
        Cohort all = Cohort.allOf(dataset);
        Fragment count = new Bound(cells.map(UnaryOp.IS_NAN).choose(RowExpr.ONE, cells), Double.MAX_VALUE).count(all);
        long rows = request.rows(dataset);
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> earlier = withoutInfinities.asMap().putIfAbsent(key, own);
        if (earlier != null) {
            return earlier;
        }
        return plain.evaluate(request, all, List.of(count)).handle((verdicts, failure) -> {
            if (request.cancelled()) {
                withoutInfinities.asMap().remove(key, own);
            }
            own.complete(failure == null
                    && verdicts.getFirst() instanceof Cleared cleared
                    && cleared.answer() instanceof Cells found
                    && Bound.isConfirmedBy(found.values(), rows));
            return own.join();
        });
    }
}

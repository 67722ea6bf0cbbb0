package org.larkspur.site.moments;

import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.site.scan.Request;

/** Guesses a table's pivots ahead of a divided pass, all of whose shards must sum about the same ones. */
final class PivotSampler extends MomentConsumer<Optional<TableConsumer.Origin>> {
    private volatile Optional<TableConsumer.Origin> origin = Optional.empty();

    private record Sampling(Fragment.Moments moments) implements ShardPlan<Optional<TableConsumer.Origin>> {
        @Override
        public PivotSampler consumer(Request request) {
            return new PivotSampler(request, moments);
        }
    }

    /** It leaves early, so it must not be the one to write the step's kept values. */
    PivotSampler(Request request, Fragment.Moments moments) {
        super(new MomentRows(request.keepingNothing(), moments));
    }

    @Override
    public boolean brief() {
        return true;
    }

    @Override
    public boolean satisfied() {
        return origin.isPresent();
    }

    @Override
    public Accumulator newAccumulator() {
        MomentRows.Reader reader = rows.newReader();
        return (Visitor) tile -> {
            if (!satisfied()) {
                reader.load(tile);
                absorb(TableConsumer.guessOrigin(rows.moments(), reader, tile.count()));
            }
        };
    }

    @Override
    public ShardPlan<Optional<TableConsumer.Origin>> shardPlan() {
        return new Sampling(rows.moments());
    }

    /** Empty if no row has a weight. */
    @Override
    public Optional<TableConsumer.Origin> findings() {
        return origin;
    }

    @Override
    public synchronized void absorb(Optional<TableConsumer.Origin> found) {
        origin = origin.or(() -> found);
    }
}

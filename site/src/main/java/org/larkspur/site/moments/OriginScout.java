package org.larkspur.site.moments;

import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.site.scan.Request;

/** Guesses a table's pivots ahead of a divided lap, all of whose shards must sum about the same ones. */
final class OriginScout extends MomentRider<Optional<TableRider.Origin>> {
    private volatile Optional<TableRider.Origin> origin = Optional.empty();

    private record Scouting(Fragment.Moments moments) implements Errand<Optional<TableRider.Origin>> {
        @Override
        public OriginScout rider(Request request) {
            return new OriginScout(request, moments);
        }
    }

    /** It leaves early, so it must not be the one to write the step's kept values. */
    OriginScout(Request request, Fragment.Moments moments) {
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
    public Lane newLane() {
        MomentRows.Reader reader = rows.newReader();
        return (Visitor) tile -> {
            if (!satisfied()) {
                reader.load(tile);
                absorb(TableRider.guessOrigin(rows.moments(), reader, tile.count()));
            }
        };
    }

    @Override
    public Errand<Optional<TableRider.Origin>> errand() {
        return new Scouting(rows.moments());
    }

    /** Empty if no row has a weight. */
    @Override
    public Optional<TableRider.Origin> findings() {
        return origin;
    }

    @Override
    public synchronized void absorb(Optional<TableRider.Origin> found) {
        origin = origin.or(() -> found);
    }
}

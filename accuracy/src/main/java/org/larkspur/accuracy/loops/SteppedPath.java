package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.accuracy.proof.EvaluatedPath;
import org.larkspur.accuracy.proof.Norms;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.PathPoints;

/** Asks the sites for each point when the script comes to it, so the path has no gaps. */
final class SteppedPath implements LoopReplies, EvaluatedPath {
    private final LoopSites sites;
    private final List<SitePath> steps = new ArrayList<>();
    private final List<Matrix> points = new ArrayList<>();
    private SitePath slopes;

    SteppedPath(LoopSites sites) {
        this.sites = sites;
    }

    /** A site compares slopes only within one pass, so momentum needs one more over the whole path. */
    void takeSlopesFrom(SitePath whole) {
        slopes = whole;
    }

    private SitePath at(int point, Matrix asked) {
        if (point == steps.size()) {
            steps.add(sites.evaluate(new PathPoints(asked), List.of(0), 0, 0));
            points.add(asked);
        }
        return steps.get(point);
    }

    @Override
    public double[] gradient(int point, Matrix asked) {
        return at(point, asked).gradient(0);
    }

    @Override
    public double loss(int point, Matrix asked) {
        return at(point, asked).loss(0, asked);
    }

    @Override
    public double[] gradient(int point) {
        return steps.get(point).gradient(0);
    }

    @Override
    public double[] gap(int point, Matrix asked) {
        return at(point, asked).gap(0, asked);
    }

    @Override
    public double reach(int point) {
        return steps.get(point).reach(0);
    }

    @Override
    public double misfit() {
        return 0;
    }

    @Override
    public SlopeChange drift(int from, int to) {
        SlopeChange found = slopes.drift(from, to);
        return new SlopeChange(found.rises(), found.falls(), Norms.of(slopes.gap(to, points.get(to))));
    }
}

package org.larkspur.accuracy.loops;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.larkspur.accuracy.AccuracyCheck;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.MeasuredAggregates;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.proof.Curvature;
import org.larkspur.accuracy.proof.DescentBound;
import org.larkspur.accuracy.proof.EvaluatedPath;
import org.larkspur.accuracy.proof.Norms;
import org.larkspur.accuracy.proof.Recognition;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.accuracy.tables.OwnTables;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.kernels.guess.PathGuesser;
import org.larkspur.kernels.guess.Skeleton;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Plan;
import org.larkspur.planner.Planner;

/**
 * One try at a script with a logistic descent. The script's result rests only on replies that the sites computed, for every turn
 * and every row, and is returned only if a proof bounds its error. A guess at the path decides nothing but where they compute.
 */
public final class ProvenLoop {
    /** The skeleton and the sites' shortcut may each use this share of the room that rounding leaves. */
    private static final double SHARE_OF_ROOM = 1.0 / 16;

    /** A digit of the guess costs the sites more than one of those. */
    private static final double SHARE_FOR_THE_GUESS = 3.0 / 16;

    /** A wider tolerance does not loosen them further. */
    private static final double WIDEST_TOLERANCE = 1e-9;

    private static final int WIDENING_BY_CELLS = 64;
    private static final int COPIES_OF_A_PATH = 16;

    private final Planner planner;
    private final Plan plan;
    private final ReplySource source;
    private final TracedLoop traced;
    private final MeasuredAggregates others;
    private final LoopSites sites;
    private final LoopSites.Survey survey;
    private final double tolerance;
    private int passes;
    private int evaluations;

    /** What came of a try. */
    public sealed interface Outcome {
        record Proven(AccuracyVerdict.Vouched verdict, int passes, int evaluations, int turns) implements Outcome {}

        /** The script is to be stepped beside perturbed runs. */
        record GivenUp(String reason) implements Outcome {}
    }

    private ProvenLoop(Planner planner, Plan plan, ReplySource source, OwnTables tables, double tolerance)
            throws InterruptedException {
        this.planner = planner;
        this.plan = plan;
        this.source = source;
        this.tolerance = tolerance;
        this.traced = TracedLoop.of(planner, plan, source);
        this.others = MeasuredAggregates.of(
                        rounding -> planner.start(plan, rounding, traced.beside(rounding)), source, tables, tolerance)
                .orElseThrow(() -> new Unproved(ProvenRun.OTHERS_IN_DOUBT));
        this.sites = new LoopSites(traced.questions(), source);
        long width = traced.start().rows();
        MemoryAccount.current()
                .hold(
                        ProvenLoop.class,
                        width
                                * (4 * width
                                        + (long) COPIES_OF_A_PATH
                                                * traced.recognition().turns()));
        this.survey = sites.survey(traced.start());
    }

    /** Why no proof will cover the script's descent, as far as that shows without any data. */
    public static Optional<String> objection(Planner planner) {
        try {
            TracedLoop _ = TracedLoop.rehearsed(planner);
            return Optional.empty();
        } catch (Unproved unproved) {
            return Optional.of(unproved.getMessage());
        } catch (LarkspurException failure) {
            // Any other failure may be that of the made-up values.
            return Optional.of(reasonFor(failure)).filter(_ -> failure.code() == ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** It fails only if the job is cancelled or has lost a site. Any other failure is left for the stepped script to meet. */
    public static Outcome run(Planner planner, Plan plan, ReplySource source, double tolerance)
            throws InterruptedException {
        // The errors of sums that stand in are meant to be too large, which must not cost a loop its proof.
        OwnTables shared = AccuracyCheck.standIns();
        Outcome outcome = tried(planner, plan, source, shared, tolerance);
        return outcome instanceof Outcome.GivenUp && shared.haveStoodIn()
                ? tried(planner, plan, source, OwnTables.none(), tolerance)
                : outcome;
    }

    private static Outcome tried(Planner planner, Plan plan, ReplySource source, OwnTables tables, double tolerance)
            throws InterruptedException {
        try {
            return new ProvenLoop(planner, plan, source, tables, tolerance).guessAndProve();
        } catch (Unproved unproved) {
            return new Outcome.GivenUp(unproved.getMessage());
        } catch (LarkspurException failure) {
            return new Outcome.GivenUp(reasonFor(failure));
        } catch (LoopSites.Interrupted interrupted) {
            throw (InterruptedException) interrupted.getCause();
        } finally {
            MemoryAccount.current().hold(ProvenLoop.class, 0);
        }
    }

    private static String reasonFor(LarkspurException failure) {
        return switch (failure.code()) {
            case CANCELLED, SITE_UNREACHABLE, VERSION_UNAVAILABLE -> throw failure;
            default -> "its proof stops at line " + failure.line();
        };
    }

    private Outcome guessAndProve() throws InterruptedException {
        Matrix start = traced.start();
        PathGuesser guesser = new PathGuesser(
                new TrialDescent(traced.recognition(), gradient -> {
                    AskedPoints asked = rehearse(guessing(gradient));
                    return asked.rows(asked.turns());
                }),
                survey.moments(),
                start.values(),
                SHARE_FOR_THE_GUESS * roomWithin(tolerance));
        guesser.learn(start.transpose(), sites.gradients(start.transpose()));
        GuessedReplies rough = guessing(guesser::gradient);
        double forecast = under(rough).widest();
        Unproved.unless(forecast <= tolerance, "rounding alone would leave its proof too wide");
        guesser.aimAt(SHARE_FOR_THE_GUESS * roomWithin(Math.max(tolerance - forecast, tolerance / 4)));
        Unproved.unless(settles(guesser), "a guess at its path does not settle");
        return ahead(guesser, roomWithin(tolerance - forecast));
    }

    /** A site bounds a score by a range for each coefficient, which is far wider than their ball. */
    private double roomWithin(double error) {
        return Math.min(error, WIDEST_TOLERANCE) / (traced.writesScores() ? WIDENING_BY_CELLS : 1);
    }

    private boolean settles(PathGuesser guesser) {
        for (Optional<Matrix> wanted = guesser.wanted(); wanted.isPresent(); wanted = guesser.wanted()) {
            guesser.learn(wanted.get(), sites.gradients(wanted.get()));
            passes++;
            evaluations += wanted.get().rows();
        }
        return !guesser.gaveUp();
    }

    /** If the proof is too wide, the true gradients correct the guess, and a second pass spares nothing. */
    private Outcome ahead(PathGuesser guesser, double room) throws InterruptedException {
        AskedPoints asked = rehearse(guessing(guesser::gradient));
        SitePath path = evaluate(asked, room);
        ProvenRun replay = under(path);
        if (!(replay.widest() <= tolerance)) {
            Matrix points = asked.rows(asked.turns());
            double[] gradients = asked.turns().stream()
                    .flatMapToDouble(turn -> Arrays.stream(path.gradient(turn)))
                    .toArray();
            guesser.learn(points, new Matrix(points.rows(), points.cols(), gradients));
            replay = under(evaluate(rehearse(guessing(guesser::gradient)), 0));
        }
        return new Outcome.Proven(replay.verdict(tolerance), passes, evaluations, replay.turns());
    }

    /** @param room the relative error that the coefficients can still afford. With none, the sites take no shortcut */
    private SitePath evaluate(AskedPoints asked, double room) {
        Recognition loop = traced.recognition();
        List<Integer> order = asked.turnsFirst();
        Curvature rows = survey.curvature();
        double momentum = loop.recurrence().momentum();
        // A miss points in no special direction, so it meets the root mean square of the eigenvalues.
        double stiffness = loop.largestStep()
                * Math.sqrt(rows.largest() * rows.trace() / traced.start().rows())
                / 4;
        Skeleton skeleton = Skeleton.of(asked.rows(order), momentum, stiffness, SHARE_OF_ROOM * room * (1 - momentum));
        Unproved.unless(skeleton.basis().cols() > 0, "its coefficients never leave zero");
        double length = Norms.of(asked.get(asked.turns().getLast()).values());
        int exponent = Math.getExponent(
                SHARE_OF_ROOM * room * length / (loop.gain() * Math.sqrt(rows.largest() * rows.weight())));
        passes++;
        evaluations += order.size();
        return sites.evaluate(
                new PathPoints(skeleton.basis(), Optional.of(skeleton.mixing())),
                order,
                room == 0 ? 0 : Math.scalb(1.0, Math.clamp(exponent + 1L, -46, -38)),
                steadyRatio());
    }

    private double steadyRatio() {
        return DescentBound.steadyRatio(traced.recognition(), survey.curvature());
    }

    private GuessedReplies guessing(UnaryOperator<double[]> gradient) {
        return new GuessedReplies(
                (_, point) -> gradient.apply(point), survey.moments().weight() * Math.log(2));
    }

    private AskedPoints rehearse(LoopReplies replies) {
        AnsweredLoop run = traced.answering(replies)
                .makingUp(traced.restingOnLoop())
                .running(planner.startUnplanned(Rounding.NONE));
        run.settling(others::settle).finish();
        return run.points();
    }

    private <P extends LoopReplies & EvaluatedPath> ProvenRun under(P path) {
        return new ProvenRun(
                planner,
                plan,
                source,
                traced,
                others,
                path,
                () -> new DescentBound(
                        traced.recognition(),
                        survey.curvature(),
                        path,
                        traced.questions().mostScore()));
    }
}

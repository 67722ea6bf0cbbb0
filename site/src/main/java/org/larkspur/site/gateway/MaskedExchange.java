package org.larkspur.site.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.store.SiteStore;

/** What the module {@code site-masked} adds to a site that loads it. */
public interface MaskedExchange extends AutoCloseable {
    /**
     * The parts of a site that its exchanges use.
     *
     * @param partners where peers listen; this site does too if it is among them
     * @param dealers those of the partners that deal joined sums; this site does too if it is among them
     * @param markFolder outlives the state disk
     * @param cores how many it may keep busy while no other job runs
     */
    record Site(
            Credentials credentials,
            Map<SiteId, InetSocketAddress> partners,
            Set<SiteId> dealers,
            Path markFolder,
            SiteStore store,
            Evaluator evaluator,
            PolicyFile policy,
            BoundaryLog log,
            int cores) {
        public SiteId id() {
            return new SiteId(credentials.identity().name());
        }
    }

    /** Found by {@link java.util.ServiceLoader}. */
    interface Provider {
        MaskedExchange open(Site site) throws IOException;
    }

    /** A product is logged in the name of the job that asked for it, and not of the attempt that builds it. */
    static Purpose logged(Purpose step, Wire.Deal deal) {
        Stamp stamp = step.stamp();
        AttemptId asking =
                new AttemptId(new JobId(deal.getJob()), stamp.attempt().number());
        return new Purpose(
                step.analyst(), new Stamp(asking, stamp.step(), stamp.tryNumber()), step.version(), step.policy());
    }

    /** What the site announces. Empty unless its policy opts in. */
    Optional<MaskedTerms> terms();

    /** Why the site takes no part in this product now, if it does not. */
    Optional<Refusal> objectionTo(Wire.Deal deal, Purpose purpose, Work work);

    /** Why a product that was built earlier may not be used now, if it may not. */
    Optional<Refusal> objectionTo(Wire.Reuse reuse);

    /**
     * Does not block. The future fails with {@link Declined} for a refusal, or with {@link PeerLost}, and is cancelled if the
     * site has no room.
     *
     * @param gate the verdict on the work's one fragment
     * @param wanted whether anyone still waits for this try
     */
    CompletableFuture<AdditiveShare> multiply(
            Wire.Deal deal, Purpose purpose, Work work, CompletableFuture<Verdict> gate, BooleanSupplier wanted);

    /** What the attempt's steps leave for its later ones is dropped once this says that it is no longer open. */
    void keepWhile(AttemptId attempt, BooleanSupplier isOpen);

    @Override
    void close();
}

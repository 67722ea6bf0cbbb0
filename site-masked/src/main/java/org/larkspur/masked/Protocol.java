package org.larkspur.masked;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;

/**
 * One try at a computation with other sites, as this site sees it. {@link MaskedJoins} runs it on a thread of its own, and
 * asks from another whether it must end.
 */
interface Protocol {
    /**
     * @param gate what the gate says of this site's side, as if a job had asked for it
     * @throws Declined if this site refuses
     * @throws IOException if another site is lost, or has refused
     */
    AdditiveShare run(CompletableFuture<Verdict> gate) throws IOException, InterruptedException;

    /** For how long the other sites have been listened to in vain. Empty until they have first spoken. */
    Optional<Duration> silence();

    /** Whether a link has failed, this site is stuck, or the policy no longer allows the work. */
    boolean mustEnd();

    /** Any thread may call it, at any time. */
    void disconnect();
}

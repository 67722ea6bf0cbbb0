package org.larkspur.coordinator.federation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.protocol.masked.PassShape;

/** One attempt's joined sums. The lenders work side by side, and each takes the sums of a round trip in turn. */
final class JoinedSums implements AutoCloseable {
    /** The sets of columns whose tickets the sites keep. A script's perturbed runs may each have their own. */
    private static final int MOST_STREAMS = 8;

    /** What the sites have answered to each sum of a round trip. */
    static final class Answers {
        private final Map<JoinedSum, Map<SiteId, Answer>> bySum = new HashMap<>();

        /** The partner's part is in the lenders'. One refusal fails the sum, so it does not matter that others then say zero. */
        Answer of(SiteId site, JoinedSum sum, Fragment asked) {
            return bySum.get(sum)
                    .getOrDefault(site, new Cells(Matrix.filled(asked.resultRows(), asked.resultCols(), 0)));
        }
    }

    private record Pass(JoinedPair pair, JoinedSum sum) {}

    private final MaskedBuilds builds;
    private final RoundTrips attempt;
    private final StepAuthor author;
    private final Map<SiteId, DataVersion> versions;
    private final Map<SiteId, MaskedTerms> optIns;

    /** By their columns, and then by lender, from the largest. Those that were used longest ago come first. */
    private final SequencedMap<List<Fragment>, Map<SiteId, JoinedPair>> pairs = new LinkedHashMap<>(16, 0.75f, true);

    private final LongAdder bytesFromSites = new LongAdder();
    private final LongAdder bytesToSites = new LongAdder();

    JoinedSums(
            MaskedBuilds builds,
            RoundTrips attempt,
            StepAuthor author,
            Map<SiteId, DataVersion> versions,
            Map<SiteId, MaskedTerms> optIns) {
        this.builds = builds;
        this.attempt = attempt;
        this.author = author;
        this.versions = versions;
        this.optIns = optIns;
    }

    /** @param meanwhile is run once the passes have begun */
    Answers await(Collection<JoinedSum> sums, MaskedBuilds.Task meanwhile) throws InterruptedException {
        Answers answers = new Answers();
        Map<SiteId, List<Pass>> byLender = new LinkedHashMap<>();
        for (JoinedSum sum : sums.stream().distinct().toList()) {
            answers.bySum.put(sum, new ConcurrentHashMap<>());
            pairsFor(sum)
                    .forEach((lender, pair) -> byLender.computeIfAbsent(lender, _ -> new ArrayList<>())
                            .add(new Pass(pair, sum)));
        }
        // Closing waits for the threads, so that none uses a pair after this returns.
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                CompletionService<Void> lenders = new ExecutorCompletionService<>(threads);
                byLender.values().forEach(passes -> lenders.submit(() -> run(passes, answers)));
                meanwhile.run();
                for (int done = 0; done < byLender.size(); done++) {
                    builds.noteWait(
                            attempt,
                            "a joined sum, which %d of %d lenders have finished".formatted(done, byLender.size()));
                    lenders.take().get();
                }
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case InterruptedException _ -> throw RoundTripFailures.deposed();
                    case LarkspurException named -> throw named;
                    default -> throw new IllegalStateException("a joined sum failed", e.getCause());
                }
            } finally {
                builds.endWait(attempt);
                threads.shutdownNow();
            }
        }
        dropPairsBeyond(MOST_STREAMS);
        return answers;
    }

    /** The attempt's own, and that of the passes. Any thread may ask. */
    Federation.Traffic addedTo(Federation.Traffic own) {
        return new Federation.Traffic(
                own.roundTrips(), own.bytesFromSites() + bytesFromSites.sum(), own.bytesToSites() + bytesToSites.sum());
    }

    /** Calls off whatever the sites are still doing for it. A later sum makes new streams. */
    @Override
    public void close() {
        dropPairsBeyond(0);
    }

    private Void run(List<Pass> passes, Answers answers) throws InterruptedException {
        for (Pass pass : passes) {
            Map<SiteId, Answer> known = answers.bySum.get(pass.sum);
            if (known.values().stream().noneMatch(Refusal.class::isInstance)) {
                Federation.Traffic before = pass.pair.traffic();
                Map.Entry<SiteId, Answer> answer = pass.pair.pass(pass.sum);
                known.put(answer.getKey(), answer.getValue());
                bytesFromSites.add(pass.pair.traffic().bytesFromSites() - before.bytesFromSites());
                bytesToSites.add(pass.pair.traffic().bytesToSites() - before.bytesToSites());
            }
        }
        return null;
    }

    private synchronized Map<SiteId, JoinedPair> pairsFor(JoinedSum sum) throws InterruptedException {
        Map<SiteId, JoinedPair> byLender = pairs.computeIfAbsent(sum.columns(), _ -> new LinkedHashMap<>());
        List<Pairing> pairings = Pairing.of(sum.rows(), versions::get, optIns).stream()
                .sorted(Comparator.comparingLong(Pairing::rows).reversed())
                .toList();
        long rows = pairings.stream().mapToLong(Pairing::rows).sum();
        for (Pairing pairing : pairings) {
            SiteId lender = pairing.caller().site();
            if (!byLender.containsKey(lender)) {
                byLender.put(
                        lender,
                        new JoinedPair(
                                builds,
                                builds.enrolFor(attempt),
                                pairing,
                                author,
                                attempt.attempt().job(),
                                sum.dealersOf(lender, optIns),
                                PassShape.blockRowsFor(pairing.rows(), rows)));
            }
        }
        return new LinkedHashMap<>(byLender);
    }

    private synchronized void dropPairsBeyond(int streams) {
        while (pairs.size() > streams) {
            pairs.pollFirstEntry().getValue().values().forEach(JoinedPair::close);
        }
    }
}

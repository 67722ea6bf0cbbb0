package org.larkspur.coordinator.federation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.protocol.Wire;

/**
 * An open attempt whose sites opt in to masked exchange. A table of moments that spans two groups of sites is taken out
 * of the work and answered from masked products. Each caller answers with its own rows' table, and the host with zeros,
 * once both have confirmed it. If the products are built already, that shares the round trip that does the rest of the
 * work. If not, the rest is done while they are being built. A gradient that spans two groups is taken out likewise, for
 * {@link JoinedSums}.
 */
final class JoinedSites implements Federation {
    private record Spanning(MaskedProduct product, List<Pairing> pairings) {}

    private final PinnedSites pinned;
    private final MaskedBuilds builds;
    private final RoundTrips attempt;
    private final StepAuthor author;
    private final SiteGroups groups;
    private final JoinedSums sums;

    JoinedSites(PinnedSites pinned, MaskedBuilds builds, RoundTrips attempt, StepAuthor author) {
        this.pinned = pinned;
        this.builds = builds;
        this.attempt = attempt;
        this.author = author;
        this.groups = new SiteGroups(pinned.catalog());
        this.sums = new JoinedSums(builds, attempt, author, pinned.versions(), groups.optIns());
    }

    @Override
    public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) throws InterruptedException {
        Map<Fragment, JoinedSum> joined = joinedIn(work);
        if (joined.isEmpty()) {
            return withProducts(work);
        }
        Map<SiteId, List<Answer>> rest = new HashMap<>();
        JoinedSums.Answers passes =
                sums.await(joined.values(), () -> rest.putAll(withProducts(without(work, joined::containsKey))));
        return merged(work, rest, joined::containsKey, (site, asked) -> passes.of(site, joined.get(asked), asked));
    }

    private Map<SiteId, List<Answer>> withProducts(Map<SiteId, Work> work) throws InterruptedException {
        Map<Fragment, Spanning> spanning = spanningIn(work);
        if (spanning.isEmpty()) {
            return pinned.exchange(work);
        }

        Map<SiteId, Work> rest = without(work, spanning::containsKey);
        List<List<Pairing>> products =
                spanning.values().stream().map(Spanning::pairings).toList();
        boolean built = products.stream().flatMap(List::stream).allMatch(builds::has);
        Map<SiteId, List<Answer>> ordinary = new HashMap<>();
        Map<Pairing, MaskedBuild.Outcome> outcomes = builds.await(
                products, attempt, author, () -> ordinary.putAll(built ? Map.of() : pinned.exchange(rest)));
        pinned.exchange(built ? rest : without(work, _ -> true), reusesOf(outcomes))
                .forEach(ordinary::putIfAbsent);
        return merged(
                work,
                ordinary,
                spanning::containsKey,
                (site, table) -> answerOf(site, table, spanning.get(table), outcomes));
    }

    /** The answers to all the work, from those to the rest of it and to what was taken out. */
    private static Map<SiteId, List<Answer>> merged(
            Map<SiteId, Work> work,
            Map<SiteId, List<Answer>> ordinary,
            Predicate<Fragment> takenOut,
            BiFunction<SiteId, Fragment, Answer> apart) {
        Map<SiteId, List<Answer>> answers = new HashMap<>();
        work.forEach((site, all) -> {
            Iterator<Answer> next = ordinary.get(site).iterator();
            answers.put(
                    site,
                    all.fragments().stream()
                            .map(fragment -> takenOut.test(fragment)
                                    ? ofPinnedVersion(site, apart.apply(site, fragment))
                                    : next.next())
                            .toList());
        });
        return answers;
    }

    private static Answer ofPinnedVersion(SiteId site, Answer answer) {
        if (answer == Refusal.VERSION_GONE) {
            throw new PinnedVersionLost(site);
        }
        return answer;
    }

    @Override
    public Catalog catalog() {
        return pinned.catalog();
    }

    @Override
    public Map<SiteId, DataVersion> versions() {
        return pinned.versions();
    }

    @Override
    public void addAnswersAsTheyArrive() {
        pinned.addAnswersAsTheyArrive();
    }

    @Override
    public long sessionsOf(SiteId site) {
        return pinned.sessionsOf(site);
    }

    @Override
    public Map<SiteId, Set<Lineage>> inheritedValues() {
        return pinned.inheritedValues();
    }

    @Override
    public Traffic traffic() {
        return sums.addedTo(pinned.traffic());
    }

    @Override
    public void dropLastAnswers() {
        sums.close();
        pinned.dropLastAnswers();
    }

    @Override
    public void requireSites() {
        pinned.requireSites();
    }

    @Override
    public void requireNoErasure() {
        pinned.requireNoErasure();
    }

    @Override
    public void close() {
        sums.close();
        pinned.close();
    }

    private Map<Fragment, JoinedSum> joinedIn(Map<SiteId, Work> work) {
        Map<Fragment, JoinedSum> joined = new IdentityHashMap<>();
        work.values().stream()
                .flatMap(some -> some.fragments().stream())
                .forEach(fragment -> joined.computeIfAbsent(
                        fragment, _ -> JoinedSum.of(fragment, groups).orElse(null)));
        return joined;
    }

    private Map<Fragment, Spanning> spanningIn(Map<SiteId, Work> work) {
        Map<Fragment, Spanning> spanning = new IdentityHashMap<>();
        for (Work some : work.values()) {
            for (Fragment fragment : some.fragments()) {
                if (fragment instanceof Fragment.Moments table && !groups.together(RowExpr.datasetsOf(table.roots()))) {
                    spanning.computeIfAbsent(table, _ -> {
                        MaskedProduct product = MaskedProduct.of(table, groups).orElseThrow();
                        return new Spanning(product, Pairing.of(product, versions()::get, groups.optIns()));
                    });
                }
            }
        }
        return spanning;
    }

    private static Map<SiteId, Work> without(Map<SiteId, Work> work, Predicate<Fragment> dropped) {
        Map<SiteId, Work> rest = new HashMap<>();
        work.forEach((site, all) -> rest.put(
                site,
                new Work(all.fragments().stream().filter(dropped.negate()).toList(), all.retained(), all.checks())));
        return rest;
    }

    private static Map<SiteId, List<Wire.Reuse>> reusesOf(Map<Pairing, MaskedBuild.Outcome> outcomes) {
        Map<SiteId, List<Wire.Reuse>> reuses = new HashMap<>();
        outcomes.forEach((pairing, outcome) -> {
            if (outcome instanceof MaskedBuild.Built) {
                pairing.parties()
                        .forEach(party -> reuses.computeIfAbsent(party.site(), _ -> new ArrayList<>())
                                .add(pairing.reuseAt(party)));
            }
        });
        return reuses;
    }

    /** One refusal fails the table, so it does not matter that a pairing which was given up answers with zeros. */
    private static Answer answerOf(
            SiteId site, Fragment table, Spanning spanning, Map<Pairing, MaskedBuild.Outcome> outcomes) {
        for (Pairing pairing : spanning.pairings) {
            MaskedBuild.Outcome outcome = outcomes.get(pairing);
            if (outcome instanceof MaskedBuild.Refused refused && refused.site().equals(site)) {
                return refused.refusal();
            } else if (outcome instanceof MaskedBuild.Built built
                    && pairing.caller().site().equals(site)) {
                return spanning.product.reading().of(built.table());
            }
        }
        return new MomentTable(
                Matrix.filled(1, table.resultRows() - 1, 0),
                Matrix.filled(1, table.resultCols() - 1, 0),
                Matrix.filled(table.resultRows(), table.resultCols(), 0));
    }
}

package org.larkspur.coordinator.federation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;

/**
 * Which sites hold each dataset. The leader tells the holders, and each stores the list. A ledger that was put back may have forgotten a
 * holder, but any job on that dataset needs one of the others, which then names it. So a site may first publish a dataset only once all
 * its holders have stored a list that has the newcomer.
 */
final class DatasetHolders {
    /**
     * @param remembered the {@link RememberedHolders}, which a newcomer must learn too
     * @param changedIn the revision since which it has had these names
     */
    private record HolderList(SortedSet<SiteId> sites, Set<SiteId> remembered, long changedIn) {}

    /** @param settled the sites of which the leader is sure that they hold nothing else: they have told it so, or were removed */
    private record Lists(long revision, Map<DatasetName, HolderList> byDataset, Set<SiteId> settled) {}

    private final Roster roster;
    private final SiteRegister register;
    private final BooleanSupplier isFounded;
    private final Set<SiteId> strangers = ConcurrentHashMap.newKeySet();
    private final RememberedHolders forgotten;

    /** The sites whose own lists add nothing to the ledger by now. */
    private final Set<SiteId> listsSaved = ConcurrentHashMap.newKeySet();

    private volatile Set<SiteId> removed = Set.of();
    private volatile Lists lists = new Lists(0, Map.of(), Set.of());

    DatasetHolders(Roster roster, SiteRegister register, BooleanSupplier isFounded) {
        this.isFounded = isFounded;
        this.roster = roster;
        this.register = register;
        this.forgotten = new RememberedHolders(register);
    }

    synchronized void takeOver() {
        forgotten.takeOver();
        listsSaved.clear();
        Set<SiteId> left = new TreeSet<>(new SiteMembership(register).removed());
        roster.all().forEach(member -> left.remove(member.site()));
        removed = left;
        revise();
    }

    /**
     * Revises the lists, and decides whom each proposal waits for.
     *
     * @return whether a proposal has moved on, so that the sites should be told at once
     */
    synchronized boolean review() {
        boolean moved = false;
        Map<Member, SiteClaim> claims = revise();
        boolean isSaved = forgotten.save();
        for (Map.Entry<Member, SiteClaim> each : claims.entrySet()) {
            SiteClaim claim = each.getValue();
            if (isSaved && claim.isFirstHand()) {
                listsSaved.add(each.getKey().site());
            }
            if (claim.proposal() != 0) {
                moved |= each.getKey()
                        .decide(new ProposalDecision(
                                claim.proposal(), awaitedBy(each.getKey(), claim.proposed(), claims)));
            }
        }
        return moved;
    }

    /** The lists that concern the site, unless it has stored them. This takes no lock. */
    Optional<Wire.Holders> newsFor(Member member) {
        Lists now = lists;
        if (member.holdersStored() >= now.revision()) {
            return Optional.empty();
        }
        Wire.Holders.Builder news =
                Wire.Holders.newBuilder().setRevision(now.revision()).addAllSettled(namesOf(now.settled()));
        now.byDataset().forEach((dataset, list) -> {
            if (list.sites().contains(member.site())) {
                news.addLists(Wire.Holders.OfDataset.newBuilder()
                        .setDataset(dataset.name())
                        .addAllSites(namesOf(list.sites()))
                        .addAllRemembered(namesOf(list.remembered())));
            }
        });
        return Optional.of(news.build());
    }

    /**
     * A site that a job must hear before it is known, here and to any later leader, which of the named sites hold its datasets.
     *
     * @param leftOut those that the job's sites have named as further holders
     * @throws org.larkspur.algebra.LarkspurException if the ledger knows nothing of one of those
     */
    Optional<Member> inDoubt(SiteChoice choice, Set<DatasetName> datasets, Set<SiteId> leftOut) {
        leftOut.forEach(this::requireKnown);
        return mostSilent(roster.among(choice).flatMap(member -> {
            if (!member.holdsAnyOf(datasets)) {
                boolean isForgotten =
                        leftOut.contains(member.site()) && !member.claim().isFirstHand();
                return Stream.of(member).filter(_ -> isForgotten || member.mayHoldAnyOf(datasets));
            } else if (isNew(member)) {
                return Stream.of(
                        unheardRivalOf(member, member.claim().datasets()).orElse(member));
            }
            return Stream.of(member).filter(this::isUnheard);
        }));
    }

    /** One of these sites that may have seen a later ledger. Until it has said, it is not told of a job's acceptance. */
    Optional<Member> unheardAmong(Set<SiteId> sites) {
        return mostSilent(roster.all().stream().filter(member -> sites.contains(member.site()) && isUnheard(member)));
    }

    /** A site counts as heard only once the ledger has its lists. A new site's first announcement is a first publication too. */
    boolean mayRecord(Member member) {
        return listsSaved.contains(member.site())
                && (!isNew(member)
                        || unheardRivalOf(member, member.claim().datasets()).isEmpty());
    }

    /** Whether a job has failed here for want of this site, of which the ledger knows nothing. */
    boolean isMissed(SiteId site) {
        return strangers.contains(site);
    }

    /** Whether it is a member, was one, or is a holder that only other sites remember. */
    boolean hasHeardOf(SiteId site) {
        return roster.find(site).isPresent()
                || removed.contains(site)
                || isMissed(site)
                || lists.byDataset().values().stream()
                        .anyMatch(list -> list.remembered().contains(site));
    }

    /** @throws org.larkspur.algebra.LarkspurException if the ledger knows nothing of it */
    void requireKnown(SiteId holder) {
        if (roster.find(holder).isEmpty() && !removed.contains(holder)) {
            strangers.add(holder);
            throw RoundTripFailures.unlistedHolder(holder);
        }
    }

    private boolean isNew(Member member) {
        return isFounded.getAsBoolean() && !member.isRecorded();
    }

    private boolean isUnheard(Member member) {
        return register.awaitsWordOf(member.site());
    }

    /** It is the first that would fail a job. */
    private static Optional<Member> mostSilent(Stream<Member> members) {
        return members.max(Comparator.comparing(member -> member.silence().length()));
    }

    /**
     * A site that may have begun one of the newcomer's datasets under a later ledger than this one. If a dataset has no other holder,
     * nobody else would know.
     */
    private Optional<Member> unheardRivalOf(Member newcomer, Set<DatasetName> datasets) {
        List<Member> others =
                roster.all().stream().filter(member -> member != newcomer).toList();
        return others.stream()
                .filter(this::isUnheard)
                .findFirst()
                .filter(_ -> datasets.stream()
                        .anyMatch(dataset -> others.stream()
                                .noneMatch(member -> member.isRecorded() && member.holdsAnyOf(Set.of(dataset)))));
    }

    private Optional<SiteId> awaitedBy(Member newcomer, Set<DatasetName> proposed, Map<Member, SiteClaim> claims) {
        return proposed.stream()
                .map(lists.byDataset()::get)
                .flatMap(list -> list.sites().stream()
                        .filter(site -> claims.get(roster.get(site)).holdersStored() < list.changedIn()))
                .findFirst()
                .or(() -> unheardRivalOf(newcomer, proposed).map(Member::site));
    }

    /** Puts these sites on the lists of all that they have announced. It takes no lock unless one is missing, since every job calls it. */
    void include(Set<SiteId> sites) {
        Map<DatasetName, HolderList> now = lists.byDataset();
        Predicate<Member> isListed = member -> member.announcement().stream()
                .flatMap(Announcement::datasets)
                .allMatch(dataset ->
                        now.containsKey(dataset) && now.get(dataset).sites().contains(member.site()));
        if (!sites.stream().map(roster::get).allMatch(isListed)) {
            revise();
        }
    }

    /** Brings the lists up to date, and returns what they rest on. It takes each member's lock. */
    private synchronized Map<Member, SiteClaim> revise() {
        Map<Member, SiteClaim> claims = new HashMap<>();
        roster.all().forEach(member -> claims.put(member, member.claim()));
        Map<DatasetName, SortedSet<SiteId>> holders = new HashMap<>();
        Set<SiteId> settled = new TreeSet<>(removed);
        claims.forEach((member, claim) -> {
            claim.datasets()
                    .forEach(dataset -> holders.computeIfAbsent(dataset, _ -> new TreeSet<>())
                            .add(member.site()));
            if (claim.isFirstHand()) {
                settled.add(member.site());
            }
        });
        forgotten.revise(claims.values(), holders, settled);
        long next = lists.revision() + 1;
        Map<DatasetName, HolderList> byDataset = new TreeMap<>();
        holders.forEach((dataset, sites) -> {
            Set<SiteId> remembered = forgotten.of(dataset).stream()
                    .filter(site -> !sites.contains(site))
                    .collect(Collectors.toCollection(TreeSet::new));
            byDataset.put(
                    dataset,
                    Optional.ofNullable(lists.byDataset().get(dataset))
                            .filter(before -> before.sites().equals(sites)
                                    && before.remembered().equals(remembered))
                            .orElse(new HolderList(sites, remembered, next)));
        });
        if (!byDataset.equals(lists.byDataset()) || !settled.equals(lists.settled())) {
            lists = new Lists(next, byDataset, settled);
        }
        return claims;
    }

    private static List<String> namesOf(Set<SiteId> sites) {
        return sites.stream().map(SiteId::name).toList();
    }
}

package org.larkspur.coordinator.federation;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.link.AwakeClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sites that a coordinator knows of, and what they have announced. */
final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    private final AwakeClock clock;
    private final Set<SiteId> listed;

    /** The listed sites, and those of the {@link SiteMembership} that are not listed here. */
    private final Map<SiteId, Member> members = new ConcurrentSkipListMap<>();

    Roster(List<SiteId> sites, AwakeClock clock) {
        this.clock = clock;
        listed = Set.copyOf(sites);
        listed.forEach(site -> members.put(site, new Member(site, clock)));
    }

    boolean lists(SiteId site) {
        return listed.contains(site);
    }

    /** A view, which follows later changes. */
    Collection<Member> all() {
        return members.values();
    }

    Member get(SiteId site) {
        return Objects.requireNonNull(members.get(site), "not a site of the consortium");
    }

    /** Empty for a site that was removed, which an older catalog may still name. */
    Optional<Member> find(SiteId site) {
        return Optional.ofNullable(members.get(site));
    }

    /** Such a site is turned away like any that is not listed, so the jobs that need it wait as for one that is down. */
    void includeUnlisted(SiteRegister register) {
        Set<SiteId> joined = new SiteMembership(register).needed();
        members.keySet().removeIf(site -> !lists(site) && !joined.contains(site));
        for (SiteId site : joined) {
            if (!lists(site)) {
                members.computeIfAbsent(site, _ -> new Member(site, clock));
                LOG.warn(
                        "{} is a member and is not in \"sites\" here, so jobs on its data wait. List it here, or run: larkspur operator remove-site {}",
                        site,
                        site);
            }
        }
    }

    Stream<Member> among(SiteChoice choice) {
        return all().stream().filter(member -> choice.includes(member.site()));
    }

    List<Announcement> announcements(SiteChoice choice) {
        return among(choice)
                .flatMap(member -> member.inCatalog().stream())
                .map(told -> told.among(site -> choice.includes(site) && members.containsKey(site)))
                .toList();
    }

    Stream<Member> unheard(SiteChoice choice) {
        return among(choice).filter(member -> member.announcement().isEmpty());
    }
}

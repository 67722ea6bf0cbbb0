package org.larkspur.coordinator.ledger;

import java.util.List;

/** The ledger lacks a job, but cannot say that there never was one. {@link UnheardSites} says why. */
public final class MayLackJobs extends RuntimeException {
    MayLackJobs(List<String> unheard) {
        super("this ledger has no such job, but the sites %s have yet to say whether they have seen a later ledger"
                .formatted(unheard));
    }
}

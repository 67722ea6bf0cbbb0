package org.larkspur.coordinator.ledger;

/** Is told, on one thread, when this coordinator begins and ceases to lead. */
public interface Leadership {
    /** By now the ledger holds all that earlier leaders committed. */
    void lead(LeaderTerm leaderTerm);

    void stepDown();
}

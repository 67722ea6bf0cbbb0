/**
 * Accepted jobs and their results, in a SQLite database and in files, replicated by Apache Ratis.
 *
 * <p>{@link org.larkspur.coordinator.ledger.Ledger} is the way in. {@code JobTable} is the replicated state, and
 * {@code RecoveryGuard} keeps a coordinator whose disk has gone back in time from doing harm.
 */
package org.larkspur.coordinator.ledger;

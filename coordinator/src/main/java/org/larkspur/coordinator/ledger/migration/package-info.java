/**
 * All that knows the ledger's formats 1 to 3, which kept jobs in a JSON image and documents in packs.
 *
 * <p>{@link org.larkspur.coordinator.ledger.migration.Migration} rewrites such a ledger before it is opened. Those ledgers
 * could differ between coordinators, so {@code InheritedJobs} then gives each the jobs that only another had.
 */
package org.larkspur.coordinator.ledger.migration;

/** The coordinator's side of the links to the sites: pins, stamps, retries and shared aggregates. */
package org.larkspur.coordinator.federation;

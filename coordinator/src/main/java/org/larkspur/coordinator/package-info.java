/** Jobs, ledger, driver, combine and the HTTP API. */
package org.larkspur.coordinator;

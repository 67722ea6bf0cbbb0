/** The HTTP API, as {@code openapi.yaml} describes it. */
package org.larkspur.coordinator.api;

/**
 * Ordered streams of messages between a site and a coordinator, and the passing of time. The logic at both ends sees
 * only the interfaces here, so it runs as well over a simulated network as over gRPC.
 */
package org.larkspur.protocol.link;

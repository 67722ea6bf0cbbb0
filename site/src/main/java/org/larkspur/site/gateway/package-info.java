/**
 * The site's end of its links, and its only way out. A {@link org.larkspur.site.gateway.OutgoingMessage} holds the gate's
 * verdicts or typed codes and nothing else, and the {@link org.larkspur.site.gateway.Outbox} sends one only when the
 * boundary log has it on disk.
 */
package org.larkspur.site.gateway;

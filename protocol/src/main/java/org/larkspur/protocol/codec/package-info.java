/**
 * Between the algebra's values and the messages of {@code wire.proto}. Whatever is read came from another
 * organization: every decoder checks it, and throws {@link IllegalArgumentException} if it is malformed.
 */
package org.larkspur.protocol.codec;

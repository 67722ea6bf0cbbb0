package org.larkspur.protocol.identity;

import java.util.Locale;

/** What a certificate allows its holder to be. */
public enum Role {
    SITE,
    COORDINATOR;

    /** As written in a certificate's organizational unit. */
    String unit() {
        return name().toLowerCase(Locale.ROOT);
    }
}

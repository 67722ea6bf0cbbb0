package org.larkspur.site;

import org.larkspur.site.scan.Scan;
import org.larkspur.site.store.SiteStore;

/** How a site comes by the scan that takes its passes. The only other than {@link #NONE} is in {@code site-spark}. */
public interface Workers {
    /** The gateway scans by itself. */
    Workers NONE = (_, own) -> own;

    /** @param own the gateway's own scan, which the one returned must close */
    Scan join(SiteStore store, Scan own);
}

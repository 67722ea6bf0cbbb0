package org.larkspur.site.boundary;

import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.Stamp;

/** On whose behalf, in which step, from which data and under which policy something leaves. */
public record Purpose(AnalystId analyst, Stamp stamp, DataVersion version, ScriptPolicy policy) {
    /** As a request states it, before the site has admitted it. */
    public Purpose(AnalystId analyst, Stamp stamp, DataVersion version) {
        this(analyst, stamp, version, ScriptPolicy.NOT_RECORDED);
    }

    public Purpose under(ScriptPolicy admitting) {
        return new Purpose(analyst, stamp, version, admitting);
    }
}

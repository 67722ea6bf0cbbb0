package org.larkspur.site.boundary;

import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.Stamp;

/** On whose behalf, in which step and from which data something leaves. */
public record Purpose(AnalystId analyst, Stamp stamp, DataVersion version) {}

package org.larkspur.site.policy;

import java.util.Map;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/** The fills that the schemas declare, which take the place of those that the site would certify. */
public interface Fills {
    /** By the names of the columns. */
    Map<String, Double> of(DataVersion version, DatasetName dataset);
}

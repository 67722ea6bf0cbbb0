package org.larkspur.algebra.catalog;

import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * A dataset of which a site tells only the name. It must tell that much, or a job would leave the site out and return a
 * wrong answer.
 */
public record Withheld(SiteId site, DatasetName dataset, Refusal reason) {}

package org.larkspur.site.boundary;

import java.util.List;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.SiteId;

/** A script that the site has agreed to serve, and all the sites of its job. The log keeps them for an auditor to read. */
public record OpenedScript(Subject subject, String text, List<SiteId> sites) {}

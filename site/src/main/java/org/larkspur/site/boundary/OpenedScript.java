package org.larkspur.site.boundary;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;

/** A script that the site has agreed to serve, all the sites of its job, and the job that it repeats. The log keeps them. */
public record OpenedScript(Subject subject, String text, List<SiteId> sites, Optional<JobId> repeats) {}

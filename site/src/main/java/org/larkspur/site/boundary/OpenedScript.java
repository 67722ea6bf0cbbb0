package org.larkspur.site.boundary;

import org.larkspur.algebra.approval.Subject;

/** A script that the site has agreed to serve, which the log keeps for an auditor to read. */
public record OpenedScript(Subject subject, String text) {}

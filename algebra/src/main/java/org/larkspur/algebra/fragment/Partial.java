package org.larkspur.algebra.fragment;

/** One site's share of an aggregate. */
public sealed interface Partial extends Answer permits Cells, MomentTable {}

/** Rules that turn an aggregate as the script wrote it into fragments that sites can run well. One rule a file. */
package org.larkspur.planner.rewrite;

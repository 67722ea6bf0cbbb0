/**
 * Where a step's fragments enter a site's arithmetic. {@link org.larkspur.site.executor.Evaluator} inspects each, and
 * sends it to the shared scan or to the tables of moments, which use that scan too.
 */
package org.larkspur.site.executor;

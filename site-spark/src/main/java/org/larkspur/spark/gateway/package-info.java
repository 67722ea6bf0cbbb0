/** The gateway's side: consumers leave for the workers in batches, and what comes back is added up for the gate. */
package org.larkspur.spark.gateway;

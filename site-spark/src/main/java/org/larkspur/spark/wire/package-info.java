/** What a gateway and its workers say to each other. None of it has passed the gate, so none of it leaves the site. */
package org.larkspur.spark.wire;

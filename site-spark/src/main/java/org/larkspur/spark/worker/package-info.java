/** The process that scans for one worker: a shared scan of its own, over copies of the site's blocks on its own disk. */
package org.larkspur.spark.worker;

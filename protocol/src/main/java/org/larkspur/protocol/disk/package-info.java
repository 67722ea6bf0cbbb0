/** Small files that must survive a crash whole. */
package org.larkspur.protocol.disk;

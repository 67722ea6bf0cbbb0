/** The coordinator's part in masked products: it deals the masks, opens the result, and keeps it. It sees no masked row. */
package org.larkspur.coordinator.masked;

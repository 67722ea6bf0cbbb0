/** Setting up and starting real nodes: their JVMs, certificates and tokens, and the checks of an installation. */
package org.larkspur.cli.node;

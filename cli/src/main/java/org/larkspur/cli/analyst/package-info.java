/** The commands that an analyst uses: run a script, see its plan, and look after jobs. */
package org.larkspur.cli.analyst;

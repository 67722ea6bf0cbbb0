/** The syntax tree to flat instructions, with names resolved and with the liveness of every variable worked out. */
package org.larkspur.language.program;

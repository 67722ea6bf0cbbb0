/** What a site's owner allows. */
package org.larkspur.site.policy;

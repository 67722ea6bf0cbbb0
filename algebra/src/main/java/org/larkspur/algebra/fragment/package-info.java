/** What a site is asked, and what it answers. Every question is an aggregate, so a gather cannot be expressed. */
package org.larkspur.algebra.fragment;

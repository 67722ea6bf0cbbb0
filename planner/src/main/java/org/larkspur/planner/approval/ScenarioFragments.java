package org.larkspur.planner.approval;

import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Scenario;

/** Every fragment that a script would send in one scenario, under any plan. */
public interface ScenarioFragments {
    /** @return whether the rehearsal reached the script's end */
    boolean rehearse(Catalog catalog, Scenario scenario, Audience audience);

    @FunctionalInterface
    interface Audience {
        /** @param turn how often the script has been by this aggregate, counted from 1 */
        void sees(Fragment fragment, int turn);
    }
}

package org.larkspur.site.policy;

/** How many of the sites that hold one dataset are in a job, this one included, and how many the job leaves out. */
public record LenderCount(int included, int leftOut) {
    /** Unless its owner says otherwise, a script that was approved for the pool is not run on this lender alone. */
    public boolean satisfies(SitePolicy policy) {
        return policy.leastLenders() == SitePolicy.UNSTATED
                ? included > 1 || leftOut == 0 || !policy.needsApprovals()
                : included >= policy.leastLenders();
    }
}

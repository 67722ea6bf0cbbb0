package org.larkspur.site.policy;

/** How many of the sites that hold one dataset are in a job, this one included, and how many the job leaves out. */
public record LenderCount(int included, int leftOut) {
    /** For a job that leaves some out. Unless its owner says otherwise, a script that was approved for the pool is not run on this lender alone. */
    public static int least(SitePolicy policy) {
        return policy.leastLenders() != SitePolicy.UNSTATED ? policy.leastLenders() : policy.needsApprovals() ? 2 : 0;
    }

    public boolean satisfies(SitePolicy policy) {
        return included >= least(policy) || (leftOut == 0 && policy.leastLenders() == SitePolicy.UNSTATED);
    }
}

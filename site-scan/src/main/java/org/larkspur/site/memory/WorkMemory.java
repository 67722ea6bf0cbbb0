package org.larkspur.site.memory;

import java.util.stream.Stream;

/**
 * All of a site's heap that grows with the work in hand. What grows with the rows is {@link RowMemory}'s.
 *
 * <p>A step may wait for a build, and a build for a pass, each while it holds memory. So builds and passes have floors
 * that fit the largest of their kind: one of each can always go ahead, and there is no deadlock. The rest is common.
 * Work that can wait leaves some of that to work that would otherwise be turned away.
 */
public final class WorkMemory {
    private static final long MIB = 1 << 20;

    public static final long BYTES = 540 * MIB;

    public static final long LARGEST_LIGHT_CONSUMER = 16 * MIB;
    public static final long LARGEST_CONSUMER = 128 * MIB;
    public static final long LARGEST_BUILD = 112 * MIB;

    /** These two fit even while the caches are full. */
    public static final long LARGEST_STEP = 104 * MIB;

    public static final long LARGEST_MASKED_PRODUCT = 72 * MIB;

    /** What the policy has for a check that reads no rows. A larger one runs as a build. */
    public static final long SMALL_CHECK = 8 * MIB;

    /** Enough for a burst's gradients, whatever else goes on. */
    private static final long STEPS_FLOOR = 16 * MIB;

    /** A step that another site was too busy for is asked again, after this one has freed what the step recalls. */
    private static final long LAST_VERDICTS_FLOOR = 8 * MIB;

    /** Without its findings, the policy would read the rows again for every step. */
    private static final long FINDINGS_FLOOR = 8 * MIB;

    private static final long FLOORS = SMALL_CHECK
            + FINDINGS_FLOOR
            + LAST_VERDICTS_FLOOR
            + STEPS_FLOOR
            + LARGEST_LIGHT_CONSUMER
            + LARGEST_CONSUMER
            + LARGEST_BUILD;

    private final Allowance common = new Allowance(BYTES - FLOORS);

    /** Steps from their arrival to their verdicts. Without room, a step waits its turn: see {@link Admission}. */
    public final Quota steps = new Quota(STEPS_FLOOR, 256 * MIB, common, 0);

    public final Quota largeSteps = new Quota(0, 192 * MIB, common, 48 * MIB);

    /** Replies that wait for the boundary log or the link. */
    public final Quota unsent = new Quota(0, 96 * MIB, common, 0);

    public final Quota lightConsumers;
    public final Quota heavyConsumers;

    /** Tables of moments that are being built, apart from their consumers, and the policy's checks that read rows. */
    public final Quota builds = new Quota(LARGEST_BUILD, 160 * MIB, common, 64 * MIB);

    public final BuildQueue buildQueue = new BuildQueue(builds);
    public final Quota smallChecks = new Quota(SMALL_CHECK, 8 * SMALL_CHECK, common, 8 * MIB);
    public final Quota maskedProducts = new Quota(0, 256 * MIB, common, 32 * MIB);

    // The caches, which make room or go without.
    public final Quota tables = new Quota(0, 104 * MIB, common, 32 * MIB);
    public final Quota findings = new Quota(FINDINGS_FLOOR, 20 * MIB, common, 32 * MIB);
    public final Quota summaries = new Quota(0, 24 * MIB, common, 32 * MIB);
    public final Quota auditSamples = new Quota(0, 16 * MIB, common, 32 * MIB);
    public final Quota lastVerdicts = new Quota(LAST_VERDICTS_FLOOR, 16 * MIB, common, 32 * MIB);

    /** @param moreForConsumers beyond {@link #BYTES}, and theirs alone */
    WorkMemory(long moreForConsumers) {
        long light = moreForConsumers / 2;
        long heavy = moreForConsumers - light;
        lightConsumers = new Quota(LARGEST_LIGHT_CONSUMER + light, 192 * MIB + light, common, 8 * MIB);
        heavyConsumers = new Quota(LARGEST_CONSUMER + heavy, 256 * MIB + heavy, common, 64 * MIB);
    }

    /** Summaries, tables and samples hold some rows' own cells, which must not outlast an erasure. */
    public void forgetWhatRowsGave() {
        Stream.of(tables, findings, summaries, auditSamples).forEach(Quota::erase);
    }

    public long used() {
        return Stream.of(
                        steps,
                        largeSteps,
                        unsent,
                        lightConsumers,
                        heavyConsumers,
                        builds,
                        smallChecks,
                        findings,
                        maskedProducts,
                        tables,
                        summaries,
                        auditSamples,
                        lastVerdicts)
                .mapToLong(Quota::used)
                .sum();
    }
}

package org.larkspur.masked;

import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.DealerRandomness;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.SecretCountShape;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.SitePolicy;

/**
 * What a coordinator asks of this site in one try at a {@link Protocol}.
 *
 * @param stamp the step's own, which its reply must carry
 * @param purpose the same in the name of the job that asked, for the boundary log
 * @param side the step's fragment, which the policy and the gate judge as they would any other
 */
record Assignment(Stamp stamp, Purpose purpose, Wire.Deal deal, Fragment side) implements Consent {
    /** A count's triples are twice their correction, and as much again is on its way while they are checked. */
    private static final int SUPPLIES_HELD = 6;

    /** @throws IllegalArgumentException if the step is not one side of an exchange */
    static Assignment of(Purpose step, Wire.Deal deal, Work work) {
        if (work.fragments().size() != 1
                || deal.getFirstRow() < 0
                || deal.getRows() < 0
                || (deal.hasSupplies() && !DealerRandomness.wellFormed(deal))) {
            throw new IllegalArgumentException("not one side of an exchange");
        }
        return new Assignment(
                step.stamp(),
                MaskedExchange.logged(step, deal),
                deal,
                work.fragments().getFirst());
    }

    /** @throws IllegalArgumentException if the side does not fit the protocol that the deal names */
    Protocol protocol() {
        return switch (deal.getJoined().getStepCase()) {
            case STEP_NOT_SET -> new Exchange(this);
            case STREAM -> new TicketStream(this);
            case TICKET -> new JoinedPass(this);
        };
    }

    @Override
    public Lineage lineage() {
        return side.lineage();
    }

    /** The coordinator files a product under this threshold, so it binds even if the policy's is lower by now. */
    Rules rules() {
        return new Rules(Math.max(SitePolicy.LEAST_THRESHOLD, deal.getThreshold()));
    }

    @Override
    public Optional<Refusal> objectionUnder(SitePolicy terms) {
        if (!terms.exchangesWith(peer())) {
            return Optional.of(Refusal.NOT_OPTED_IN);
        } else if (deal.getLinked() && calls() && terms.sharingWith(peer()).isEmpty()) {
            return Optional.of(Refusal.BORROWERS_NOT_SHARED);
        } else if (!dealer().map(terms::trustsDealer).orElse(true)) {
            return Optional.of(Refusal.DEALER_NOT_NAMED);
        }
        boolean admitted = terms.admits(purpose.analyst())
                && terms.admits(side.cohort().base())
                && RowExpr.datasetsOf(side.roots()).stream().allMatch(terms::admits)
                && terms.threshold() <= rules().threshold();
        return admitted ? Optional.empty() : Optional.of(Refusal.NOT_ADMITTED);
    }

    SiteId peer() {
        return new SiteId(deal.getPeer());
    }

    /** Only a joined sum has one. The coordinator deals a product itself. */
    Optional<SiteId> dealer() {
        return deal.hasJoined() ? Optional.of(new SiteId(deal.getJoined().getDealer())) : Optional.empty();
    }

    boolean calls() {
        return deal.getCalls();
    }

    /** The heap for the dealer's corrections for a secret count. The caller gets none, but works with as much. */
    long bytesOfCount() {
        return deal.hasSupplies()
                ? (long) SUPPLIES_HELD
                        * SecretCountShape.of(deal.getRows(), deal.getSupplies().getOrder())
                                .correctionBytes()
                : 0;
    }

    /** @throws IllegalArgumentException if the operand and the peer's are too wide */
    MaskedProductShape shapeWith(RowExpr operand) {
        int cols = operand.cols() + 1;
        return new MaskedProductShape(
                deal.getRows(), calls() ? cols : deal.getPeerCols(), calls() ? deal.getPeerCols() : cols);
    }
}

package org.larkspur.accuracy.proof;

/**
 * Bounds the error e of each point of a descent, whose turn k applies a symmetric A(k) = step * (Hessian + ridge) between 0 and
 * {@code stiffness}. With a momentum b, the vector z = e - b * (the error of w before this point) obeys z' = z - A e, so that an energy V,
 * which is |z|^2 plus a form in the last A, can grow only when A changes fast. {@code docs/loops.md} has the derivation.
 *
 * @param root of V
 * @param error bounds |e|
 * @param earlier bounds the error that momentum carries over: of the last point, or with Nesterov's rule of w
 * @param moved bounds |z|
 */
record Energy(double root, double error, double earlier, double moved) {
    /**
     * @param rise bounds the part of A(k) beyond {@link #freeRise} times A(k - 1)
     * @param fall bounds the part of A(k - 1) beyond A(k)
     * @param miss bounds the step times the gradient's error, beyond A e
     * @param defect bounds all else that is added to the next point's error
     */
    record Turn(double stiffness, double rise, double fall, double miss, double defect) {}

    static Energy atStart(double error) {
        return new Energy(error, error, 0, error);
    }

    /** The factor by which any row's share of A may rise in one turn at no cost. */
    static double freeRise(Recurrence rule, double stiffest) {
        double weight = rule.nesterov() ? weightOfForm(stiffest) : 1;
        return weight * (2 - weight) / (rule.momentum() * rule.momentum());
    }

    /** The c in Nesterov's V = |z|^2 + c w'Aw that leaves the most room. */
    private static double weightOfForm(double stiffest) {
        Unproved.unless(stiffest < 1.5, DescentBound.LONG_STEP);
        return stiffest > 1 ? 1 / (2 - stiffest) : 1;
    }

    /** @param stiffest at least the stiffness of every turn */
    Energy after(Turn turn, Recurrence rule, double stiffest) {
        double momentum = rule.momentum();
        if (momentum == 0) {
            return atStart(Math.max(1, turn.stiffness - 1) * error + turn.miss + turn.defect);
        } else if (rule.nesterov()) {
            double weight = weightOfForm(stiffest);
            double next = Math.hypot(root, momentum * earlier * Math.sqrt(turn.rise / (2 - weight)))
                    + turn.miss * Math.sqrt(1 + weight * turn.stiffness)
                    + (turn.stiffness <= stiffest ? turn.defect : Double.POSITIVE_INFINITY);
            return new Energy(next, momentum * (error + turn.miss) + next, error + turn.miss, next);
        }
        double ofRises = Math.sqrt(turn.rise * momentum * error) * Math.sqrt(earlier);
        double ofFalls = Math.sqrt(turn.fall / (2 + 2 * momentum)) * moved;
        double next = Math.hypot(root, Math.hypot(ofRises, ofFalls)) + turn.miss + turn.defect;
        double room = 1 - turn.stiffness / (2 + 2 * momentum);
        double move = room > 0 ? next / Math.sqrt(room) : Double.POSITIVE_INFINITY;
        return new Energy(next, momentum * error + move, error, move);
    }
}

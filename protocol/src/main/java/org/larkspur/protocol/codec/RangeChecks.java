package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.List;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.protocol.Wire;

/** A check of ranges on the wire. It names its fragment by its position in the work. */
final class RangeChecks {
    private RangeChecks() {}

    static Wire.RangeCheck.Builder encode(RangeCheck check, List<Fragment> fragments) {
        Wire.RangeCheck.Builder wire = Wire.RangeCheck.newBuilder()
                .setFragment(fragments.indexOf(check.fragment()))
                .setFull(check.scope() == RangeCheck.Scope.FULL)
                .setShare(check.scope() == RangeCheck.Scope.SHARE_OF_KINK)
                .addAllRoots(check.roots())
                .setAllowance(Matrices.broadcast(check.allowance()));
        for (RangeCheck.Step step : check.steps()) {
            Wire.RangeCheck.Step.Builder one = Wire.RangeCheck.Step.newBuilder().addAllInputs(step.inputs());
            if (step.names().rows() > 0) {
                one.setNames(Matrices.broadcast(step.names()));
            }
            if (step.extremes().rows() > 0) {
                one.setExtremes(Matrices.broadcast(step.extremes()));
            }
            wire.addSteps(step.isRanged() ? one.setEnds(Matrices.broadcast(step.ends())) : one);
        }
        return wire;
    }

    static RangeCheck decode(Wire.RangeCheck wire, List<Fragment> fragments) {
        require(wire.getFragment() >= 0 && wire.getFragment() < fragments.size(), "a check of no fragment");
        require(wire.getStepsCount() <= RangeCheck.MOST_STEPS, "too long a check");
        List<RangeCheck.Step> steps = wire.getStepsList().stream()
                .map(step -> new RangeCheck.Step(
                        List.copyOf(step.getInputsList()),
                        step.hasEnds() ? Matrices.decode(step.getEnds()) : RangeCheck.Step.EXACT,
                        step.hasNames() ? Matrices.decode(step.getNames()) : RangeCheck.Step.EXACT,
                        step.hasExtremes() ? Matrices.decode(step.getExtremes()) : RangeCheck.Step.EXACT))
                .toList();
        return new RangeCheck(
                fragments.get(wire.getFragment()),
                wire.getFull()
                        ? RangeCheck.Scope.FULL
                        : wire.getShare() ? RangeCheck.Scope.SHARE_OF_KINK : RangeCheck.Scope.KINK,
                steps,
                List.copyOf(wire.getRootsList()),
                Matrices.decode(wire.getAllowance()));
    }
}

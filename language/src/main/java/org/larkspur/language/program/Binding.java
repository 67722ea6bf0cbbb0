package org.larkspur.language.program;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.builtin.Builtin;
import org.larkspur.language.syntax.Expr;
import org.larkspur.language.value.Errors;

/**
 * Which parameter each operand of a call is.
 *
 * @param positions beyond the parameters for the further operands of a variadic function
 */
record Binding(int[] positions, List<String> furtherNames) {

    static Binding of(
            Expr.Application call,
            List<String> parameters,
            int byPosition,
            Predicate<String> optional,
            Builtin.Further further) {
        List<Expr.Operand> operands = call.operands();
        int[] positions = new int[operands.size()];
        BitSet taken = new BitSet();
        for (int i = 0; i < positions.length; i++) {
            String name = operands.get(i).name();
            positions[i] = parameters.indexOf(name);
            if (positions[i] >= 0 && taken.get(positions[i])) {
                throw fault(call, "is given '" + name + "' twice", parameters);
            } else if (positions[i] >= 0) {
                taken.set(positions[i]);
            } else if (!name.isEmpty() && further != Builtin.Further.NAMED_OR_NOT) {
                throw fault(call, "has no parameter '" + name + "'", parameters);
            }
        }
        List<String> furtherNames = new ArrayList<>();
        for (int i = 0; i < positions.length; i++) {
            String name = operands.get(i).name();
            if (positions[i] < 0 && name.isEmpty() && taken.nextClearBit(0) < byPosition) {
                positions[i] = taken.nextClearBit(0);
                taken.set(positions[i]);
            } else if (positions[i] < 0 && further != Builtin.Further.NONE) {
                positions[i] = parameters.size() + furtherNames.size();
                furtherNames.add(name);
            } else if (positions[i] < 0) {
                String what = byPosition < parameters.size()
                        ? "takes " + parameters.subList(byPosition, parameters.size()) + " by name only"
                        : "is given too many operands";
                throw fault(call, what, parameters);
            }
        }
        for (int i = 0; i < parameters.size(); i++) {
            if (!taken.get(i) && !optional.test(parameters.get(i))) {
                throw fault(call, "needs '" + parameters.get(i) + "'", parameters);
            }
        }
        return new Binding(positions, List.copyOf(furtherNames));
    }

    private static LarkspurException fault(Expr.Application call, String what, List<String> parameters) {
        return Errors.script(call.function() + " " + what, "Its parameters are " + parameters + ".")
                .at(call.line());
    }
}

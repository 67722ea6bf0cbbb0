package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.library.Curve;
import org.larkspur.algebra.library.Formula;
import org.larkspur.algebra.library.Model;
import org.larkspur.algebra.library.Namespace;
import org.larkspur.algebra.library.Parameter;
import org.larkspur.algebra.library.Signature;
import org.larkspur.algebra.library.Variable;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Judges the arguments of one call of a procedure, so that no number of the analyst's choosing meets the rows. What concerns
 * only other sites' datasets is left to them, and opens nothing here.
 */
final class ArgumentRules {
    private final SitePolicy policy;
    private final List<Holding> holdings;
    private final Map<String, Schema> schemas = new HashMap<>();
    private final Namespace names;
    private final Segments segments;
    private final List<RowExpr> columns = new ArrayList<>();
    private final List<List<RowExpr>> conjunctions = new ArrayList<>();
    private final Set<RowExpr> cohort = new HashSet<>();
    private final Set<Probe> probes = new LinkedHashSet<>();
    private final Set<Rarity> rarities = new LinkedHashSet<>();
    private final Set<StoredColumn> label = new HashSet<>();
    private final Set<RowExpr> weights = new HashSet<>();
    private final Splits splits = new Splits();

    private ArgumentRules(SitePolicy policy, List<Holding> holdings, String data) {
        this.policy = policy;
        this.holdings = holdings;
        holdings.forEach(holding -> schemas.put(holding.dataset().name(), holding.schema()));
        this.names = namesIn(data);
        this.segments = new Segments(policy, holdings, true);
    }

    static Screen screen(
            Signature signature,
            boolean ofTheLibrary,
            Map<String, Object> args,
            SitePolicy policy,
            List<Holding> holdings) {
        ArgumentRules rules = new ArgumentRules(policy, holdings, String.valueOf(args.get(Signature.DATA)));
        try {
            Map<Parameter, Object> given = signature.match(args);
            given.forEach(rules::judge);
            rules.requireOneDesign(given);
            rules.requireTwoClasses(given);
        } catch (Denial denial) {
            return new Screen.Shut(denial.refusal);
        } catch (LarkspurException _) {
            return new Screen.Shut(Refusal.UNFIT_ARGUMENT);
        }
        boolean scoresAModel = signature.parameters().stream()
                .anyMatch(own ->
                        own.type() == Parameter.Type.MODEL_OF && !own.terms().contains("prepare"));
        // Under a weight, a fit sums that weight over the outcome's events.
        boolean countsAnOutcome =
                rules.label.stream().allMatch(rules.segments::isOutcome) && args.get("weight") == null;
        return new ProcedureShapes(
                signature,
                rules.columns,
                rules.conjunctions,
                rules.cohort,
                List.copyOf(rules.probes),
                List.copyOf(rules.rarities),
                new Screen.Roles(scoresAModel || countsAnOutcome ? Set.of() : rules.label, rules.weights, scoresAModel),
                Optional.of(rules.splits).filter(_ -> ofTheLibrary),
                ofTheLibrary
                        && Boolean.TRUE.equals(args.get("newest"))
                        && !rules.segments.readOutcome(rules.columns)
                        && rules.conjunctions.stream().noneMatch(rules.segments::readOutcome));
    }

    private void judge(Parameter parameter, Object value) {
        int before = columns.size();
        switch (parameter.type()) {
            case COHORT -> cohort.addAll(conditionsIn(parameter, value));
            case CONDITION, FOLDS -> conditionsIn(parameter, value);
            case COLUMNS, COLUMN ->
                parameter.formulas(value).stream().filter(names::concerns).forEach(this::column);
            case GROUPING ->
                parameter.formulas(value).stream().filter(names::concerns).forEach(this::grouping);
            case WEIGHT ->
                parameter.formulas(value).stream().filter(names::concerns).forEach(this::weight);
            case MODEL_OF -> model(Model.parse(value.toString()));
            case PENALTIES, ROUND_NUMBER -> Denial.unless(Parameter.isRound(value), Refusal.NOT_ROUND);
            case TENTHS -> Denial.unless(Math.rint(10 * number(value)) / 10 == number(value), Refusal.NOT_ROUND);
            case CLASS_WEIGHT_OF -> Denial.unless(number(value) > 0, Refusal.CLASS_WEIGHTS);
            case FREE_NUMBERS -> throw new Denial(Refusal.TYPED_IN);
            case DATASET, PENALTY, CLASS_FLAG_OF, NUMBERS, NUMBER, INTEGER, FLAG, ONE_OF -> {}
        }
        if (parameter.name().equals("label")) {
            columns.stream()
                    .skip(before)
                    .forEach(own -> label.addAll(RecipeColumn.of(own, 0).storedBeneath()));
        }
    }

    private static double number(Object value) {
        return ((Number) value).doubleValue();
    }

    /** The weight {@code a * (1 - y) + b * y} of any other label changes its sign at a value of the analyst's choosing. */
    private void requireTwoClasses(Map<Parameter, Object> given) {
        Set<String> labels = new HashSet<>();
        given.forEach((parameter, value) -> {
            if ((parameter.type() == Parameter.Type.CLASS_WEIGHT_OF && number(value) != 1)
                    || (parameter.type() == Parameter.Type.CLASS_FLAG_OF && value.equals(true))) {
                labels.add(parameter.terms().getFirst());
            }
        });
        given.forEach((parameter, value) -> {
            if (labels.contains(parameter.name())) {
                parameter.formulas(value).stream()
                        .filter(names::concerns)
                        .map(names::one)
                        .filter(label -> !Segments.hasLevels(label.column()))
                        .forEach(label -> requireZeroOrOne(label.recipe()));
            }
        });
    }

    private void requireZeroOrOne(RowExpr label) {
        RowExpr other = label.zip(BinaryOp.MULTIPLY, label.zip(BinaryOp.SUBTRACT, RowExpr.ONE))
                .map(UnaryOp.ABS)
                .zip(BinaryOp.GREATER, RowExpr.constant(0));
        Cohort rows = Cohort.allOf(Collections.min(label.datasets())).and(cohort);
        probes.add(new Probe(new Fragment.Sums(rows, other), Long.MAX_VALUE, Refusal.CLASS_WEIGHTS));
    }

    private List<RowExpr> conditionsIn(Parameter parameter, Object value) {
        List<RowExpr> own = new ArrayList<>();
        parameter.formulas(value).getFirst().conjuncts().filter(names::concerns).forEach(condition -> {
            own.add(names.one(condition).recipe());
            Denial.unless(segments.cutBy(own.getLast()).isPresent(), Refusal.UNDECLARED_COHORT);
        });
        conjunctions.add(own);
        return own;
    }

    private void column(Formula formula) {
        for (Variable variable : names.all(formula)) {
            Denial.unless(variable.isStored() || isDerivable(formula), Refusal.UNDECLARED_COLUMN);
            columns.add(variable.recipe());
            Curve curve = Curve.of(formula);
            if (curve.kind() != Curve.Kind.NONE) {
                splits.noteCurve(
                        variable.recipe(), curve.kind(), names.one(curve.base()).recipe());
            }
        }
    }

    /** The bins of c, log(c) and log(1 + c) order the rows alike, so two of their edges may part a single row. */
    private void grouping(Formula formula) {
        column(formula);
        Variable variable = names.one(unwrapped(formula));
        Denial.unless(
                variable.isStored()
                        || variable.column().kind() == Column.Kind.BOOLEAN
                        || isListed(formula, policy.derived()),
                Refusal.UNDECLARED_GROUPING);
    }

    /** As a third factor in every product, a weight would be summed over the few rows that two groups share. */
    private void weight(Formula formula) {
        Denial.unless(isListed(formula, policy.weights()), Refusal.UNDECLARED_WEIGHT);
        columns.add(names.one(formula).recipe());
        weights.add(ProcedureShapes.plainOf(columns.getLast()));
    }

    /** A model that was fitted without this site's rows could have been made to order on other members' own. */
    private void model(Model model) {
        Model.Origin origin = model.origin().orElseThrow(() -> new Denial(Refusal.TYPED_IN));
        Denial.unless(
                holdings.stream()
                        .allMatch(own -> origin.sites().contains(own.site().name())),
                Refusal.TYPED_IN);
        Denial.unless(origin.round(), Refusal.NOT_ROUND);
        Denial.unless(origin.author().map(AnalystId::new).map(policy::admits).orElse(true), Refusal.NOT_ADMITTED);
    }

    /** A coordinator holds a model to its own {@code columns}. Any further list must be those again, of another dataset. */
    private void requireOneDesign(Map<Parameter, Object> given) {
        if (given.keySet().stream().anyMatch(parameter -> parameter.type() == Parameter.Type.MODEL_OF)) {
            Set<List<Object>> designs = new HashSet<>();
            given.forEach((parameter, value) -> {
                if (parameter.type() == Parameter.Type.COLUMNS && !onlyTestsGaps(parameter, value)) {
                    designs.add(parameter.formulas(value).stream()
                            .filter(names::concerns)
                            .flatMap(Formula::parts)
                            .map(this::withoutDataset)
                            .toList());
                }
            });
            Denial.unless(designs.size() <= 1, Refusal.TYPED_IN);
        }
    }

    private static boolean onlyTestsGaps(Parameter list, Object value) {
        return !list.name().equals("columns")
                && list.formulas(value).stream().allMatch(formula -> formula.isCallOf("is.nan"));
    }

    private Object withoutDataset(Formula part) {
        return switch (part) {
            case Formula.Name name ->
                names.all(name).stream()
                        .map(variable -> variable.column().name())
                        .toList();
            case Formula.Call call -> call.function();
            case Formula.Literal _, Formula.Quoted _ -> part;
        };
    }

    /** None of these has a constant with which to aim. */
    private boolean isDerivable(Formula formula) {
        if (isListed(formula, policy.derived())) {
            return true;
        } else if (!(formula instanceof Formula.Call call)) {
            return false;
        } else if (call.isCallOf("finite")) {
            return isDerivable(call.operand(0));
        } else if (call.isCallOf("is.nan") && call.operand(0) instanceof Formula.Name) {
            return true;
        } else if (call.isCallOf("*")) {
            return isProduct(call);
        } else {
            return Curve.of(call).kind() == Curve.Kind.NONE ? isFlag(call) : isCurve(call);
        }
    }

    /** Each factor is held to what both sides of a ratio are. A square must be written {@code c ^ 2}, which has a stricter rule. */
    private boolean isProduct(Formula.Call product) {
        if (!product.operands().stream().allMatch(factor -> isNumber(factor) && isDivisor(factor))) {
            return false;
        }
        Variable left = names.one(product.operand(0));
        Variable right = names.one(product.operand(1));
        noteRatio(left, right);
        noteRatio(right, left);
        RowExpr recipe = names.one(product).recipe();
        splits.noteCurve(recipe, Curve.Kind.NONE, recipe);
        return !left.recipe().equals(right.recipe());
    }

    private boolean isCurve(Formula.Call call) {
        Curve curve = Curve.of(call);
        if (curve.kind() == Curve.Kind.INVERSE) {
            noteRatio(names.one(call.operand(0)), names.one(call.operand(1)));
            return isNumber(call.operand(0)) && isDivisor(call.operand(1));
        }
        // Counts have long thin tails, and a logarithm is their usual curve. It does not tell so many values apart.
        noteRareValues(
                names.one(curve.base()), curve.kind() == Curve.Kind.LOG || curve.kind() == Curve.Kind.LOG_OF_ONE_MORE);
        return isNumber(curve.base());
    }

    private void noteRatio(Variable numerator, Variable divisor) {
        Stream.of(numerator, divisor)
                .flatMap(factor -> StoredColumn.of(factor.recipe()).stream())
                .forEach(factor -> rarities.add(new Rarity.SparseFactor(factor)));
        noteRareValues(divisor, true);
    }

    private void noteRareValues(Variable variable, boolean hiddenByOthers) {
        StoredColumn.of(variable.recipe())
                .ifPresent(column -> rarities.add(new RareValue(column.dataset(), column.index(), hiddenByOthers)));
    }

    private boolean isNumber(Formula formula) {
        return formula instanceof Formula.Name && names.one(formula).column().kind() == Column.Kind.NUMBER;
    }

    /** Over a column that is nearly constant, a ratio differs from its numerator in a few rows. The gate sums no such column. */
    private boolean isDivisor(Formula formula) {
        RowExpr divisor = names.one(formula).recipe();
        RowExpr filled = divisor.map(UnaryOp.IS_NAN).choose(RowExpr.constant(0), divisor);
        divisor.datasets()
                .forEach(dataset -> probes.add(
                        new Probe(new Fragment.Sums(Cohort.allOf(dataset), filled), 0, Refusal.FEW_ROWS_DIFFER)));
        return isNumber(formula);
    }

    private boolean isFlag(Formula test) {
        RowExpr recipe = names.one(test).recipe();
        Optional<Parts> own = new Segments(policy, holdings, false)
                .cutBy(recipe)
                .filter(parts -> recipe.op().isLogical() && parts.starts().size() == 1);
        own.ifPresent(parts -> parts.starts()
                .forEach((column, starts) -> probes.add(new Probe(
                        new Fragment.Sums(Cohort.allOf(column.dataset()), indicators(column.recipe(), starts)),
                        0,
                        Refusal.FEW_ROWS_DIFFER))));
        return own.isPresent();
    }

    /** A 0/1 column for each segment and one for the gaps, of which the gate wants each to have no rows or enough. */
    private static RowExpr indicators(RowExpr value, List<Double> starts) {
        double[] edges = Stream.of(List.of(Double.NEGATIVE_INFINITY), starts, List.of(Double.NaN))
                .flatMap(List::stream)
                .mapToDouble(edge -> edge)
                .toArray();
        IntFunction<RowExpr> reaches = from -> value.zip(
                BinaryOp.GREATER_OR_EQUAL,
                RowExpr.constant(Matrix.row(Arrays.copyOfRange(edges, from, from + edges.length - 1))));
        return RowExpr.concat(List.of(
                reaches.apply(0).zip(BinaryOp.AND, reaches.apply(1).map(UnaryOp.NOT)), value.map(UnaryOp.IS_NAN)));
    }

    /** The client wraps whatever may be infinite in {@code finite}, which holds no number with which to aim. */
    private boolean isListed(Formula formula, Map<String, List<String>> byDataset) {
        return names.one(formula).recipe().datasets().stream()
                .anyMatch(dataset -> byDataset.getOrDefault(dataset.name(), List.of()).stream()
                        .anyMatch(listed -> means(dataset, Formula.parse(listed), formula)));
    }

    /** A listed formula may name a column that this version lacks. */
    private boolean means(DatasetName dataset, Formula listed, Formula given) {
        Namespace owners = namesIn(dataset.name());
        try {
            if (!owners.one(withoutFinite(listed))
                    .recipe()
                    .equals(names.one(withoutFinite(given)).recipe())) {
                return false;
            }
        } catch (LarkspurException _) {
            return false;
        }
        splits.trust(names.one(given).recipe());
        RowExpr declared = owners.one(unwrapped(listed)).recipe();
        RowExpr asked = names.one(unwrapped(given)).recipe();
        if (!declared.equals(asked)) {
            // Beneath a test or a clip, the two spellings part the rows that are infinite.
            RowExpr bothMissing = declared.map(UnaryOp.IS_NAN).zip(BinaryOp.AND, asked.map(UnaryOp.IS_NAN));
            RowExpr differ = declared.zip(BinaryOp.EQUAL, asked)
                    .zip(BinaryOp.OR, bothMissing)
                    .map(UnaryOp.NOT);
            probes.add(new Probe(new Fragment.Sums(Cohort.allOf(dataset), differ), 0, Refusal.FEW_ROWS_DIFFER));
        }
        return true;
    }

    private static Formula unwrapped(Formula formula) {
        return formula instanceof Formula.Call call && call.isCallOf("finite") ? unwrapped(call.operand(0)) : formula;
    }

    private static Formula withoutFinite(Formula formula) {
        return unwrapped(formula) instanceof Formula.Call call
                ? new Formula.Call(
                        call.function(),
                        call.operands().stream()
                                .map(ArgumentRules::withoutFinite)
                                .toList())
                : unwrapped(formula);
    }

    private Namespace namesIn(String dataset) {
        return new Namespace(dataset, name -> Optional.ofNullable(schemas.get(name)));
    }
}

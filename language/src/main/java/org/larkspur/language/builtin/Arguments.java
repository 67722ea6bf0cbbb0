package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Curve;
import org.larkspur.algebra.library.Formula;
import org.larkspur.algebra.library.Model;
import org.larkspur.algebra.library.Namespace;
import org.larkspur.algebra.library.Parameter;
import org.larkspur.algebra.library.Signature;
import org.larkspur.algebra.library.Variable;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Value;

/** What each {@code $name} of one run stands for: the argument as it was given, or what its declared type makes of it. */
public final class Arguments {
    /** Ends the name under which a script gets the kinds of an argument's columns. */
    private static final String KINDS = "_kinds";

    private static final int HEX_DIGITS_OF_A_LEVEL = 10;

    private final Optional<Signature> signature;
    private final boolean ofTheLibrary;
    private final Set<String> used;
    private final Map<String, Object> given;
    private final Graph graph;
    private final Map<String, Optional<Schema>> schemas = new HashMap<>();
    private Map<String, Supplier<Value>> typed;

    /** @param used the names that the script has. It may take an argument's text for numbers only if it asks for its kinds */
    public Arguments(
            Optional<Signature> signature,
            boolean ofTheLibrary,
            Set<String> used,
            Map<String, Object> given,
            Graph graph) {
        this.ofTheLibrary = ofTheLibrary;
        this.used = used;
        this.signature = signature;
        this.given = new HashMap<>(given);
        this.graph = graph;
    }

    /** The names of the datasets that typed arguments refer to, and perhaps some words that name none. */
    public static Set<String> datasets(Signature signature, Map<String, Object> given, Catalog catalog) {
        Map<String, Schema> known = new HashMap<>();
        catalog.datasets().forEach(map -> known.put(map.dataset().name(), map.schema()));
        Map<Parameter, Object> matched = signature.match(given);
        String main = given.get(Signature.DATA).toString();
        Set<String> asked = new HashSet<>(Set.of(main));
        Namespace names = new Namespace(main, name -> {
            asked.add(name);
            return Optional.ofNullable(known.get(name));
        });
        matched.forEach((parameter, value) -> {
            if (parameter.type().isFormula()) {
                parameter.formulas(value).forEach(formula -> formula.parts().forEach(names::concerns));
            }
        });
        return asked;
    }

    public Optional<Value> find(String name) {
        if (typed == null) {
            typed = signature.map(this::bind).orElse(Map.of());
        }
        return typed.containsKey(name)
                ? Optional.of(typed.get(name).get())
                : Optional.ofNullable(given.get(name)).map(value -> Value.of(value, Lazy.Given.AS_AN_ARGUMENT));
    }

    private Map<String, Supplier<Value>> bind(Signature declared) {
        Map<Parameter, Object> matched = declared.match(given);
        matched.forEach((parameter, value) -> given.putIfAbsent(parameter.name(), value));
        DatasetName main = datasetNamed(given.get(Signature.DATA).toString())
                .orElseThrow(
                        () -> Errors.script("'data' takes the name of a dataset", "Pass one, such as data=loans."));
        graph.read(main);
        Namespace names = new Namespace(main.name(), name -> schemas.computeIfAbsent(name, this::schemaOf));
        List<RowExpr> cohort = matched.keySet().stream()
                .filter(parameter -> parameter.type() == Parameter.Type.COHORT)
                .map(parameter -> variablesOf(parameter, names).getFirst().recipe())
                .toList();
        ArgumentRows rows = new ArgumentRows(graph, main, cohort);
        Map<String, Supplier<Value>> values = new HashMap<>();
        matched.forEach((parameter, value) -> {
            String name = parameter.name();
            switch (parameter.type()) {
                case DATASET -> {
                    values.put(
                            name + "_guarded",
                            () -> Central.truth(datasetsRead(matched.keySet(), names, main).stream()
                                    .anyMatch(this::isGuarded)));
                    // Any other script could print it.
                    if (ofTheLibrary) {
                        values.put(name + "_secret", () -> Value.of(secretOf(main)));
                    }
                }
                case CONDITION, COLUMNS, COLUMN, GROUPING, WEIGHT, FOLDS -> {
                    bindRows(values, name, variablesOf(parameter, names), rows);
                    bindFormulas(values, parameter, names, rows);
                }
                case MODEL_OF -> {
                    Map<String, Matrix> parts = Model.parse(value.toString()).parts();
                    values.put(
                            name,
                            () -> Items.of(
                                    parts.values().stream().map(Central::of).toList(), List.copyOf(parts.keySet())));
                }
                case PENALTIES, NUMBERS, FREE_NUMBERS ->
                    values.put(name, () -> Central.of(Matrix.row(Parameter.numbers(value))));
                case COHORT,
                        PENALTY,
                        CLASS_WEIGHT_OF,
                        CLASS_FLAG_OF,
                        NUMBER,
                        ROUND_NUMBER,
                        TENTHS,
                        INTEGER,
                        FLAG,
                        ONE_OF -> {}
            }
        });
        return values;
    }

    private List<Variable> variablesOf(Parameter parameter, Namespace names) {
        return Signature.blaming(parameter, () -> {
            List<Variable> variables = names.all(parameter.formulas(given.get(parameter.name())));
            if (!variables.stream().allMatch(variable -> variable.recipe().variesByRow())) {
                throw Errors.script("a formula names no column", "Name one.");
            }
            RowExpr.inputsFirst(variables.stream().map(Variable::recipe).toList())
                    .forEach(this::requireKnownSites);
            return variables;
        });
    }

    /** A misspelt site would be one that holds no row. */
    private void requireKnownSites(RowExpr step) {
        if (step.op() instanceof RowOp.HeldBy(List<SiteId> named)) {
            List<SiteId> holders = step.datasets().stream()
                    .flatMap(dataset -> graph.datasets().holdings(dataset).stream())
                    .map(Holding::site)
                    .toList();
            if (!holders.containsAll(named)) {
                throw Errors.script(
                        "the job has no rows at a site '%s'"
                                .formatted(named.getFirst().name()),
                        "Its sites are "
                                + Naming.some(holders.stream().map(SiteId::name).toList()) + ".");
            }
        }
    }

    /** A formula may name the columns of any dataset, and not only of the main one. */
    private Set<DatasetName> datasetsRead(Set<Parameter> parameters, Namespace names, DatasetName main) {
        Set<DatasetName> read = new HashSet<>(Set.of(main));
        parameters.stream()
                .filter(parameter -> parameter.type().isFormula())
                .flatMap(parameter -> variablesOf(parameter, names).stream())
                .forEach(variable -> read.addAll(variable.recipe().datasets()));
        return read;
    }

    private void bindRows(
            Map<String, Supplier<Value>> values, String name, List<Variable> variables, ArgumentRows rows) {
        List<RowExpr> recipes = variables.stream().map(Variable::recipe).toList();
        UnaryOperator<Value> marked = marking(name, variables);
        values.put(name, () -> marked.apply(rows.of(recipes)));
        values.put(name + "_whole", () -> marked.apply(rows.whole().of(recipes)));
        values.put(
                name + KINDS,
                () -> row(variables, variable -> switch (variable.column().kind()) {
                    case NUMBER -> 0;
                    case BOOLEAN -> 1;
                    case DATE -> 2;
                    case TEXT -> 3;
                }));
        values.put(name + "_stored", () -> row(variables, variable -> variable.isStored() ? 1 : 0));
        values.put(
                name + "_levels",
                () -> row(variables, variable -> variable.column().levels().size()));
        values.put(name + "_level_ids", () -> levelIds(variables));
        if (variables.getFirst().recipe().op() instanceof RowOp.RandomFold fold) {
            values.put(name + "_count", () -> Central.integer(fold.count()));
        }
    }

    private UnaryOperator<Value> marking(String name, List<Variable> variables) {
        List<Column> columns = variables.stream().map(Variable::column).toList();
        boolean hasText = columns.stream().anyMatch(column -> column.kind() == Column.Kind.TEXT);
        return hasText && !used.contains(name + KINDS) ? new Labels(List.of(), columns)::on : UnaryOperator.identity();
    }

    private void bindFormulas(
            Map<String, Supplier<Value>> values, Parameter parameter, Namespace names, ArgumentRows rows) {
        List<Curve.Kind> kinds = new ArrayList<>();
        List<Variable> bases = new ArrayList<>();
        List<Formula> formulas = new ArrayList<>();
        for (Formula formula : parameter.formulas(given.get(parameter.name()))) {
            Curve curve = Curve.of(formula);
            for (Variable base : names.all(curve.base())) {
                kinds.add(curve.kind());
                bases.add(base);
                formulas.add(formula);
            }
        }
        values.put(parameter.name() + "_of_gaps", () -> row(formulas, formula -> formula.readsOnlyGaps() ? 1 : 0));
        values.put(parameter.name() + "_curves", () -> row(kinds, List.of(Curve.Kind.values())::indexOf));
        List<RowExpr> recipes = bases.stream().map(Variable::recipe).toList();
        UnaryOperator<Value> marked = marking(parameter.name(), bases);
        values.put(parameter.name() + "_bases", () -> marked.apply(rows.of(recipes)));
        values.put(
                parameter.name() + "_whole_bases",
                () -> marked.apply(rows.whole().of(recipes)));
    }

    /** Each site hashes its keys under a secret, and tells the coordinators the sum. No analyst is told it. */
    private String secretOf(DatasetName main) {
        return Sha256.hex(graph.datasets().holdings(main).stream()
                .map(holding -> holding.keys().high() + " " + holding.keys().low())
                .toList()
                .toString());
    }

    private boolean isGuarded(DatasetName main) {
        return graph.datasets() instanceof Datasets.Federated(Catalog catalog)
                && catalog.map(main).sites().stream().anyMatch(catalog::needsApprovals);
    }

    /** A level's code shifts when a publication adds another level. This number does not. */
    private Value levelIds(List<Variable> variables) {
        int width = variables.stream()
                .mapToInt(variable -> variable.column().levels().size())
                .reduce(1, Math::max);
        return graph.matrix("level ids", variables.size(), width, () -> {
            double[] ids = new double[variables.size() * width];
            for (int row = 0; row < variables.size(); row++) {
                int at = row * width;
                for (String level : variables.get(row).column().levels()) {
                    ids[at++] = (double) Long.parseLong(Sha256.hex(level), 0, HEX_DIGITS_OF_A_LEVEL, 16);
                }
            }
            return new Matrix(variables.size(), width, ids);
        });
    }

    private static <T> Value row(List<T> items, ToDoubleFunction<T> cell) {
        return Central.of(Matrix.row(items.stream().mapToDouble(cell).toArray()));
    }

    private Optional<Schema> schemaOf(String name) {
        return datasetNamed(name).flatMap(dataset -> switch (graph.datasets()) {
            case Datasets.Federated(Catalog catalog) ->
                catalog.names().contains(dataset)
                        ? Optional.of(catalog.map(dataset).schema())
                        : Optional.empty();
            case Datasets.Pooled pooled ->
                Optional.ofNullable(pooled.tables().apply(dataset)).map(Datasets.Whole::schema);
        });
    }

    private static Optional<DatasetName> datasetNamed(String name) {
        try {
            return Optional.of(new DatasetName(name));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}

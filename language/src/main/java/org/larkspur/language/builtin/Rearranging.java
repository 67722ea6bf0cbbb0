package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.language.operator.Concatenation;
import org.larkspur.language.operator.Filters;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.Slices;
import org.larkspur.language.operator.Span;
import org.larkspur.language.operator.ValueText;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** Sizes, indexing, joining and filtering, and lists. */
final class Rearranging {
    private static final String INDICES = "target, row?, lastRow?, col?, lastCol?";

    private Rearranging() {}

    static void defineIn(Library library) {
        library.define("nrow", "X", call -> Shapes.height(call.graph(), call.value("X")));
        library.define("ncol", "X", call -> Shapes.width(call.graph(), call.value("X")));
        library.define("length", "X", call -> Shapes.cellCount(call.graph(), call.value("X")));
        library.define("t", "X", call -> Shapes.transpose(call.graph(), call.value("X")));
        library.define("[", INDICES, Rearranging::read);
        library.define("[<-", INDICES + ", value", Rearranging::write);
        library.define("cbind", "name=...", call -> Concatenation.sideBySide(call.graph(), parts(call)));
        library.define("rbind", "name=...", call -> Concatenation.stacked(call.graph(), parts(call)));
        library.define("append", "x, y", Rearranging::append);
        library.define("removeEmpty", "target, margin, select?, empty.return?", Rearranging::removeEmpty);
        library.define("list", "name=...", call -> Items.of(call.further(), call.furtherNames()));
    }

    private static Value read(Call call) {
        if (call.value("target") instanceof Items items) {
            Span.Range range = range(call, items);
            return Items.of(
                    items.values().subList(range.from(), range.to()),
                    items.names().subList(range.from(), range.to()));
        }
        if (call.value("col") instanceof Items names && names.total() > 0 && !call.has("lastCol")) {
            List<Value> columns = names.values().stream()
                    .map(name -> slice(call, span(call, name, null, false)))
                    .toList();
            List<Column> all = columns.stream()
                    .flatMap(column -> Labels.of(column).cols().stream())
                    .toList();
            return new Labels(Labels.of(columns.getFirst()).rows(), all)
                    .on(Concatenation.sideBySide(call.graph(), columns));
        }
        return slice(call, span(call, "col", "lastCol"));
    }

    private static Value slice(Call call, Span cols) {
        Span rows = span(call, "row", "lastRow");
        Labels whole = Labels.of(call.value("target"));
        Value slice = Slices.read(call.graph(), call.value("target"), rows, cols);
        return new Labels(within(call, whole.rows(), rows), within(call, whole.cols(), cols)).on(slice);
    }

    private static List<Column> within(Call call, List<Column> names, Span span) {
        if (names.isEmpty()) {
            return names;
        }
        Span.Range range = span.within(call.graph(), names.size(), "names");
        return List.copyOf(names.subList(range.from(), range.to()));
    }

    private static Value write(Call call) {
        Value value = call.value("value");
        if (call.value("target") instanceof Items items) {
            Span.Range range = range(call, items);
            List<Value> values = new ArrayList<>(items.values());
            List<Value> fresh = range.length() > 1 && value instanceof Items several
                    ? several.values()
                    : List.of(Conversions.unwrapped(value));
            if (fresh.size() != range.length()) {
                throw Errors.script(
                        "%d items cannot replace %d".formatted(fresh.size(), range.length()),
                        "Assign a list of as many items as the range has.");
            }
            Collections.copy(values.subList(range.from(), range.to()), fresh);
            return Items.of(values, items.names());
        }
        Span rows = span(call, "row", "lastRow");
        Span cols = span(call, "col", "lastCol");
        Value result = Slices.write(call.graph(), call.value("target"), rows, cols, value);
        Labels old = Labels.of(call.value("target"));
        List<Column> columns = old.cols().isEmpty()
                ? old.cols()
                : Naming.afterAssigning(
                        old.cols(),
                        cols.within(call.graph(), old.cols().size(), "names"),
                        Labels.of(value).cols());
        return TextColumns.afterAssigning(call, rows, cols, new Labels(Naming.plain(old.rows()), columns).on(result));
    }

    private static Span.Range range(Call call, Items items) {
        call.graph().meter().allocate(items.total());
        if (call.has("col") && (call.number("col") != 1 || (call.has("lastCol") && call.number("lastCol") != 1))) {
            throw Errors.script("a list has only one column", "Write L[i] or L[i:j].");
        }
        return span(call, "row", "lastRow").within(call.graph(), items.values().size(), "items");
    }

    private static Span span(Call call, String first, String last) {
        return call.has(first) ? span(call, call.value(first), call.value(last), first.equals("row")) : new Span.All();
    }

    /** @param last null for a single position */
    private static Span span(Call call, Value first, Value last, boolean rows) {
        Optional<Span> site = rows && last == null ? SiteRows.named(call, first) : Optional.empty();
        if (site.isPresent()) {
            return site.get();
        }
        Central from = index(call, first, rows);
        return new Span.Between(from, last == null ? from : index(call, last, rows));
    }

    private static Central index(Call call, Value index, boolean rows) {
        if (!(Conversions.unwrapped(index) instanceof Text text)) {
            return Shapes.scalar(call.graph(), Conversions.unwrapped(index), "an index");
        }
        String name = call.graph().need(text.characters());
        if (call.value("target") instanceof Items items) {
            if (name.isEmpty() || !items.names().contains(name)) {
                throw Errors.script("the list has no item of that name", "Check the spelling.");
            }
            return Central.integer(items.names().indexOf(name) + 1);
        }
        Labels labels = Labels.of(call.value("target"));
        return Naming.position(rows ? labels.rows() : labels.cols(), name, rows ? "row" : "column");
    }

    /** The operands of {@code cbind} or {@code rbind} in the order written, or the items of the one list that it is given. */
    static List<Value> parts(Call call) {
        List<Value> given = call.further();
        if (given.isEmpty()) {
            throw Errors.script(call.name() + " has nothing to join", "Give it some matrices.");
        }
        return given.size() == 1 && given.getFirst() instanceof Items items && items.total() > 0
                ? items.values()
                : given;
    }

    private static Value append(Call call) {
        Graph graph = call.graph();
        return switch (call.value("x")) {
            case Text text ->
                ValueText.join(graph, ValueText.join(graph, text, Text.of("\n")), call.wording(call.value("y")));
            case Items items -> {
                graph.meter().allocate(items.total());
                yield Items.of(
                        Stream.concat(items.values().stream(), Stream.of(call.value("y")))
                                .toList(),
                        Stream.concat(items.names().stream(), Stream.of("")).toList());
            }
            default -> Concatenation.sideBySide(graph, call.all());
        };
    }

    private static Value removeEmpty(Call call) {
        Graph graph = call.graph();
        Value target = call.value("target");
        Labels labels = Labels.of(target);
        return switch (call.text("margin")) {
            case "rows" -> keepRows(call, target, labels);
            case "cols" -> {
                Value kept = keepRows(call, Shapes.transpose(graph, target), labels.turned());
                yield Labels.of(kept).turned().on(Shapes.transpose(graph, kept));
            }
            default -> throw Errors.script("the margin is neither \"rows\" nor \"cols\"", "Give one of them.");
        };
    }

    private static Value keepRows(Call call, Value target, Labels labels) {
        Optional<Value> select = call.optional("select");
        if (select.isEmpty() && labels.rows().stream().anyMatch(TextColumns::holdsCodes)) {
            // Only a mask says where the text has gone.
            select = Optional.of(Filters.nonEmptyRows(call.graph(), target));
        }
        Value kept = Filters.keepRows(call.graph(), target, select, call.flag("empty.return", true));
        return remaining(select, labels).on(kept);
    }

    /** The names that are left once {@code select} has dropped some rows. */
    private static Labels remaining(Optional<Value> select, Labels all) {
        double[] kept = select.orElse(null) instanceof Central mask
                        && mask.isKnown()
                        && mask.size() == all.rows().size()
                ? mask.matrix().values()
                : new double[0];
        return new Labels(
                IntStream.range(0, kept.length)
                        .filter(i -> kept[i] != 0)
                        .mapToObj(all.rows()::get)
                        .toList(),
                all.cols());
    }
}

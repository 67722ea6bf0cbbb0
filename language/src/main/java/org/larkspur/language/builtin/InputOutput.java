package org.larkspur.language.builtin;

import org.larkspur.algebra.id.DatasetName;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.ValueText;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** All that a script can do besides computing. It deals in names only, and never touches a file. */
final class InputOutput {
    private static final int MAX_NAME = 256;
    private static final int MAX_DECIMALS = 400;

    /** How SystemDS lays out a file. They change no value, and here there is no file. */
    private static final String OF_A_FILE = "format?, header?, sep?, sparse?, description?";

    private InputOutput() {}

    static void defineIn(Library library) {
        // A script must give the same result each time that it is run, so its clock stands still.
        library.define("time", "", _ -> Central.ZERO);
        library.define("read", "name, data_type?, *, rows?, cols?, value_type?, " + OF_A_FILE, InputOutput::read);
        library.defineEffect("write", "value, name, rownames?, colnames?, *, " + OF_A_FILE, InputOutput::write);
        library.defineEffect("print", "value?, ...", InputOutput::print);
        library.define("toString", "target, rows?, cols?, decimal?, sparse?, sep?, linesep?", InputOutput::toText);
        library.define(
                "ifRefused",
                "value, fallback",
                call -> call.graph().unlessRefused(call.central("value"), call.number("fallback")));
        library.defineEffect("stop", "message?", call -> {
            Text message = call.wording(call.optional("message").orElse(Text.of("the script stopped")));
            throw Errors.script(call.graph().need(message.characters()), "The script called stop.");
        });
        library.defineEffect("assert", "condition", call -> {
            Central holds = call.scalar("condition");
            call.graph()
                    .check(
                            () -> holds.number() != 0,
                            () -> Errors.script("the assertion failed", "See its line."),
                            holds);
        });
    }

    private static Value read(Call call) {
        if (!call.text("data_type", "matrix").equals("matrix")
                || !call.text("value_type", "double").equals("double")) {
            throw Errors.unsupported("reading anything but a matrix of doubles", "Pass scalars as arguments.");
        }
        DatasetName dataset;
        try {
            dataset = new DatasetName(call.text("name"));
        } catch (IllegalArgumentException _) {
            throw Errors.script("read takes the name of a dataset, not a path", "Pass the name, such as X=loans.");
        }
        Value matrix = call.graph().read(dataset);
        requireSize(call, "rows", Shapes.height(call.graph(), matrix));
        requireSize(call, "cols", Shapes.width(call.graph(), matrix));
        return matrix;
    }

    /** SystemDS writes -1 for a size that is not known. */
    private static void requireSize(Call call, String parameter, Central actual) {
        double claimed = call.number(parameter, -1);
        if (claimed != -1 && claimed != actual.number()) {
            throw Errors.script(
                    "the dataset does not have the " + parameter + " that read is given",
                    "Leave them out: read takes a whole dataset.");
        }
    }

    private static void write(Call call) {
        if (call.value("value") instanceof Text) {
            throw Errors.unsupported("writing a string", "Print it instead.");
        }
        Central value = call.central("value");
        String name = call.text("name");
        if (name.isEmpty() || name.length() > MAX_NAME || name.chars().anyMatch(Character::isISOControl)) {
            throw Errors.script("an output's name is 1 to " + MAX_NAME + " printable characters", "Shorten it.");
        }
        Labels own = Labels.of(call.value("value"));
        Labels labels = new Labels(
                Naming.given(call, "rownames", own.rows(), value.rows()),
                Naming.given(call, "colnames", own.cols(), value.cols()));
        call.graph()
                .effects()
                .write(name, (Central) labels.on(value), call.graph().line());
    }

    private static void print(Call call) {
        Text first = call.wording(call.optional("value").orElse(Text.of("")));
        call.graph().print(call.further().isEmpty() ? first : ValueText.format(call.graph(), first, call.further()));
    }

    private static Value toText(Call call) {
        if (call.flag("sparse", false)) {
            throw Errors.unsupported("the sparse layout of toString", "Leave sparse out.");
        }
        ValueText.Layout usual = ValueText.Layout.USUAL;
        ValueText.Layout layout = new ValueText.Layout(
                (int) call.number("rows", usual.rows()),
                (int) call.number("cols", usual.cols()),
                Math.clamp((long) call.number("decimal", usual.decimals()), 0, MAX_DECIMALS),
                call.text("sep", usual.separator()),
                call.text("linesep", usual.lineSeparator()));
        return ValueText.of(call.graph(), call.value("target"), layout, call.name());
    }
}

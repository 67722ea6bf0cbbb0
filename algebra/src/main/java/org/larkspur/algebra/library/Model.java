package org.larkspur.algebra.library;

import static org.larkspur.algebra.library.FormulaParser.mistake;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.Matrix;

/**
 * Named matrices that one job hands to another, as in {@code job:ID round at lender-01 lender-02; model_beta 2x1 0.5 1}.
 *
 * @param origin written by a coordinator, and empty if the numbers were typed in
 */
public record Model(Optional<Origin> origin, SequencedMap<String, Matrix> parts) {
    /** An argument that begins so is a job's id, which a coordinator replaces with that job's model. */
    public static final String OF_A_JOB = "job:";

    /** How the names begin of the outputs that are a job's model. */
    public static final String OUTPUTS = "model";

    private static final Pattern ORIGIN = Pattern.compile(OF_A_JOB + "(\\S+) (round|fine)(?: by (\\S+))? at([^;]*);");
    private static final Pattern PART = Pattern.compile("\\s*(\\w+) (\\d{1,9})x(\\d{1,9})(.*)", Pattern.DOTALL);

    /**
     * @param round whether each of the job's penalties had one significant digit
     * @param author empty unless another analyst ran it, and has shared it
     * @param sites those whose rows it read
     */
    public record Origin(String job, boolean round, Optional<String> author, List<String> sites) {
        String text() {
            return OF_A_JOB + job + (round ? " round" : " fine")
                    + author.map(name -> " by " + name).orElse("") + " at " + String.join(" ", sites);
        }
    }

    public static Model parse(String text) {
        Matcher head = ORIGIN.matcher(text);
        Optional<Origin> origin = head.lookingAt()
                ? Optional.of(new Origin(
                        head.group(1),
                        head.group(2).equals("round"),
                        Optional.ofNullable(head.group(3)),
                        Parameter.wordsOf(head.group(4))))
                : Optional.empty();
        SequencedMap<String, Matrix> parts = new LinkedHashMap<>();
        for (String written :
                text.substring(origin.isPresent() ? head.end() : 0).split(";", -1)) {
            Matcher part = PART.matcher(written);
            if (!part.matches()) {
                throw mistake("a model is 'job:ID', or matrices such as 'model_beta 2x1 0.5 1' with ';' between them");
            }
            double[] cells = part.group(4).isBlank() ? new double[0] : Parameter.numbers(part.group(4));
            int rows = Integer.parseInt(part.group(2));
            int cols = Integer.parseInt(part.group(3));
            if ((long) rows * cols != cells.length) {
                throw mistake("'%s' does not have %d x %d numbers".formatted(part.group(1), rows, cols));
            }
            parts.put(part.group(1), new Matrix(rows, cols, cells));
        }
        return new Model(origin, parts);
    }

    /** As {@link #parse} reads it, to the last bit. */
    public String text() {
        StringJoiner text = new StringJoiner("; ");
        origin.ifPresent(from -> text.add(from.text()));
        parts.forEach((name, value) -> text.add(DoubleStream.of(value.values())
                .mapToObj(Double::toString)
                .collect(Collectors.joining(" ", name + " " + value.rows() + "x" + value.cols() + " ", ""))));
        return text.toString();
    }
}

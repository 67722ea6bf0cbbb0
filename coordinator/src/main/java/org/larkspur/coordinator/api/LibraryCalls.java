package org.larkspur.coordinator.api;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.library.Model;
import org.larkspur.algebra.library.Parameter;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.algebra.library.Signature;
import org.larkspur.coordinator.jobs.AttemptReport;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.jobs.Jobs;

/**
 * Puts into a submission what it only names: a procedure's text, and an earlier job's model. So the stored job needs
 * neither again. Every submission passes here, and so no analyst can write a model's origin.
 */
record LibraryCalls(Jobs jobs) {
    private static final int MOST_CELLS = 1 << 16;

    JobRequest completed(JobRequest request) throws IOException, InterruptedException {
        return completed(request, Map.of());
    }

    /** Returns the earlier job, if the request is the same. The jobs of its models may be gone by now, or of an older library. */
    JobId sentAgain(JobRequest request, JobId earlier) throws IOException, InterruptedException {
        return jobs.repeated(
                earlier,
                completed(
                        request, jobs.documents().request(earlier).submission().args()));
    }

    private JobRequest completed(JobRequest request, Map<String, Object> stored)
            throws IOException, InterruptedException {
        Submission asked = request.submission();
        String script = Procedures.expand(asked.script());
        SortedMap<String, Object> args = new TreeMap<>(asked.args());
        for (Parameter parameter :
                Signature.of(script).map(Signature::parameters).orElse(List.of())) {
            if (parameter.type() == Parameter.Type.MODEL_OF
                    && asked.args().get(parameter.name()) instanceof String text
                    && text.startsWith(Model.OF_A_JOB)) {
                String named = text.split(" ", 2)[0];
                args.put(
                        parameter.name(),
                        stored.get(parameter.name()) instanceof String model && model.startsWith(named + " ")
                                ? model
                                : modelOf(named.substring(Model.OF_A_JOB.length()), parameter, asked)
                                        .text());
            }
        }
        return new JobRequest(new Submission(asked.analyst(), script, args, asked.choice(), null), request.options());
    }

    private Model modelOf(String id, Parameter parameter, Submission asked) throws IOException, InterruptedException {
        JobStatus source = completedJob(id, asked);
        Submission fit = jobs.documents().request(source.job().id()).submission();
        requireSuitable(fit, parameter, asked);
        SequencedMap<String, Matrix> parts = new LinkedHashMap<>();
        long size = 0;
        for (AttemptReport.Output output : source.report().outputs()) {
            if (output.name().startsWith(Model.OUTPUTS)) {
                int cells = output.rows() * output.cols();
                size += cells;
                if (size > MOST_CELLS) {
                    throw Rejection.tooLarge("the model has more than " + MOST_CELLS + " numbers");
                }
                parts.put(
                        output.name(),
                        new Matrix(
                                output.rows(),
                                output.cols(),
                                jobs.documents().cells(source.job().id(), output, 0, cells)));
            }
        }
        boolean round = Signature.of(fit.script()).orElseThrow().match(fit.args()).entrySet().stream()
                .filter(argument -> argument.getKey().type().isPenalty())
                .allMatch(argument -> Parameter.isRound(argument.getValue()));
        return new Model(
                Optional.of(new Model.Origin(
                        id,
                        round,
                        Optional.of(fit.analyst())
                                .filter(author -> !author.equals(asked.analyst()))
                                .map(AnalystId::name),
                        List.copyOf(source.report().versions().keySet()))),
                parts);
    }

    private JobStatus completedJob(String id, Submission asked) throws IOException, InterruptedException {
        JobId job;
        try {
            job = new JobId(id);
        } catch (IllegalArgumentException _) {
            throw unusable("there is no completed job of yours with that id");
        }
        AnalystId author = new ModelShares(jobs).sharerOf(job, asked.analyst()).orElse(asked.analyst());
        return jobs.status(author, job, Duration.ZERO)
                .filter(status -> JobStatus.stateOf(status.job()) == JobStatus.State.COMPLETED)
                .orElseThrow(() -> new LarkspurException(
                        ErrorCode.SCRIPT_ERROR,
                        "there is no completed job " + id + " of yours, and nobody has shared it with you",
                        "Fit the model again, or ask its author to share it."));
    }

    /** The terms are as in {@code model of glm ridge with where}: its procedures, and what it must share besides its columns. */
    private static void requireSuitable(Submission fit, Parameter parameter, Submission asked) {
        List<String> procedures = parameter.terms().stream()
                .takeWhile(term -> !term.equals("with"))
                .toList();
        if (procedures.stream().noneMatch(name -> fit.script().equals(Procedures.TEXTS.get(name)))) {
            throw unusable("'%s' must come from this library's %s"
                    .formatted(parameter.name(), String.join(" or ", procedures)));
        }
        if (parameter.terms().contains("where") && !fit.choice().equals(asked.choice())) {
            throw unusable("'" + parameter.name() + "' comes from a job of other sites");
        }
        for (String name : Stream.concat(
                        Stream.of("columns"), parameter.terms().stream().skip(procedures.size() + 1L))
                .toList()) {
            if (!Objects.equals(fit.args().get(name), asked.args().get(name))) {
                throw unusable("'%s' comes from a job whose '%s' was not this one's".formatted(parameter.name(), name));
            }
        }
    }

    private static LarkspurException unusable(String why) {
        return new LarkspurException(ErrorCode.SCRIPT_ERROR, why, "Fit the model again.");
    }
}

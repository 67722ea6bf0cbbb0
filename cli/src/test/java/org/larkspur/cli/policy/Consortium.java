package org.larkspur.cli.policy;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Model;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Progress;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.site.policy.JobScript;

/** Runs the library on some lenders, with each aggregate as the script wrote it. */
final class Consortium {
    private Consortium() {}

    static Progress.Finished run(String procedure, Map<String, Object> args, List<Lender> named) {
        String text = Procedures.TEXTS.get(procedure);
        List<Holding> holdings = named.stream().map(Lender::holding).toList();
        Set<SiteId> sites = holdings.stream().map(Holding::site).collect(Collectors.toSet());
        Execution execution =
                Script.compile(text).start(args, new Catalog(holdings, List.of(), Map.of(), sites), Rounding.NONE);
        Progress progress = execution.advance();
        for (; progress instanceof Progress.Waiting(List<Demand> demands); progress = execution.advance()) {
            List<Fragment> fragments = demands.stream().map(Demand::fragment).toList();
            List<List<Answer>> answers = named.stream()
                    .map(lender -> lender.answer(
                            fragments, JobScript.of(Sha256.hex(text), args), procedure + args + " at " + sites))
                    .toList();
            IntStream.range(0, demands.size())
                    .forEach(i -> combine(
                            demands.get(i),
                            answers.stream().map(own -> own.get(i)).toList()));
        }
        return (Progress.Finished) progress;
    }

    /** Both jobs of a ridge regression. Its model is given as a coordinator would hand it on. */
    static String ridge(String columns, String label, double alpha, Lender lender) {
        Map<String, Object> args = new HashMap<>(Map.of("data", "loans", "columns", columns, "label", label));
        args.put("model", modelOf(run("prepare", args, List.of(lender)), lender));
        args.put("alpha", alpha);
        return modelOf(run("ridge", args, List.of(lender)), lender);
    }

    private static String modelOf(Progress.Finished job, Lender lender) {
        SequencedMap<String, Matrix> parts = new LinkedHashMap<>();
        job.outputs().stream()
                .filter(output -> output.name().startsWith(Model.OUTPUTS))
                .forEach(output -> parts.put(output.name(), output.value()));
        List<String> sites = List.of(lender.holding().site().name());
        return new Model(Optional.of(new Model.Origin("fit", true, Optional.empty(), sites)), parts).text();
    }

    private static void combine(Demand demand, List<Answer> answers) {
        if (demand.fragment() instanceof Fragment.Groups asked
                && answers.stream().allMatch(Cells.class::isInstance)) {
            List<GroupList> lists = answers.stream()
                    .map(answer -> GroupList.of(asked, ((Cells) answer).values()))
                    .toList();
            demand.supply(GroupList.common(asked, lists).toCells(asked).values());
            return;
        }
        BinaryOp fold = demand.fragment() instanceof Fragment.Extremes extremes
                ? extremes.greatest() ? BinaryOp.MAX : BinaryOp.MIN
                : BinaryOp.ADD;
        answers.stream()
                .filter(Refusal.class::isInstance)
                .findFirst()
                .ifPresentOrElse(
                        refusal -> demand.refuse(((Refusal) refusal).by(new SiteId("lender"))),
                        () -> demand.supply(answers.stream()
                                .map(answer -> ((Cells) answer).values())
                                .reduce((some, more) -> new Matrix(
                                        some.rows(),
                                        some.cols(),
                                        IntStream.range(0, some.values().length)
                                                .mapToDouble(
                                                        cell -> fold.apply(some.values()[cell], more.values()[cell]))
                                                .toArray()))
                                .orElseThrow()));
    }
}

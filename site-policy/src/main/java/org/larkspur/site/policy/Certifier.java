package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.survey.Grid;
import org.larkspur.site.survey.GroupSurvey;
import org.larkspur.site.survey.Histogram;
import org.larkspur.site.survey.ValueSample;

/** Certifies each {@link GroupedVariable} once, by two passes of the shared scan that all who ask meanwhile wait for. */
final class Certifier {
    private static final int COLUMNS_OF_A_SAMPLE = 32;
    private static final long BYTES_OF_A_SURVEY = 2L << 20;
    private static final Findings.Kind<CertifiedGroups> GROUPS = new Findings.Kind<>("groups", CertifiedGroups::bytes);

    private final Scan scan;
    private final PolicyChecks checks;
    private final CertificateFiles files;
    private final Map<Lineage, CompletableFuture<CertifiedGroups>> underWay = new ConcurrentHashMap<>();

    Certifier(Scan scan, PolicyChecks checks, CertificateFiles files) {
        this.scan = scan;
        this.checks = checks;
        this.files = files;
    }

    /** It reads no row. */
    Optional<CertifiedGroups> known(GroupedVariable subject) {
        return findingsOn(subject).known(questionOf(subject)).or(() -> {
            Optional<CertifiedGroups> stored = files.read(subject);
            stored.ifPresent(groups -> findingsOn(subject).keep(questionOf(subject), groups));
            return stored;
        });
    }

    /** @param request for the subjects' snapshot, which must stay pinned until all the results are there */
    Map<Lineage, CompletableFuture<CertifiedGroups>> certify(Collection<GroupedVariable> subjects, Request request) {
        Map<Lineage, CompletableFuture<CertifiedGroups>> results = new HashMap<>();
        Map<Lineage, List<GroupedVariable>> bySurvey = new LinkedHashMap<>();
        for (GroupedVariable subject : subjects) {
            CompletableFuture<CertifiedGroups> own = new CompletableFuture<>();
            CompletableFuture<CertifiedGroups> other = underWay.putIfAbsent(subject.lineage(), own);
            results.put(subject.lineage(), other == null ? own : other);
            if (other == null) {
                bySurvey.computeIfAbsent(subject.ofSurvey(), _ -> new ArrayList<>())
                        .add(subject);
            }
        }
        bySurvey.values().stream()
                .flatMap(all -> all.stream().gather(Gatherers.windowFixed(COLUMNS_OF_A_SAMPLE)))
                .forEach(some -> start(some, request));
        return results;
    }

    /** Nobody hears before the last pass is over, since the first to ask then lets go of the rows. */
    private void start(List<GroupedVariable> subjects, Request request) {
        Map<Lineage, CertifiedGroups> found = new ConcurrentHashMap<>();
        var _ = CompletableFuture.completedFuture(subjects)
                .thenCompose(_ -> gridsOf(subjects, request))
                .thenCompose(grids -> surveyInRuns(subjects, grids, request, found))
                .whenComplete((_, failure) -> subjects.stream()
                        .map(GroupedVariable::lineage)
                        .forEach(name -> {
                            if (found.containsKey(name)) {
                                underWay.remove(name).complete(found.get(name));
                            } else {
                                underWay.remove(name).completeExceptionally(failure);
                            }
                        }));
    }

    private CompletableFuture<List<Grid>> gridsOf(List<GroupedVariable> subjects, Request request) {
        GroupedVariable first = subjects.getFirst();
        ValueSample sample = new ValueSample.Plan(
                        first.rows(), columnsOf(subjects), first.division().end())
                .consumer(request);
        boolean areAllLevels =
                subjects.stream().allMatch(subject -> subject.codes().isPresent());
        CompletableFuture<?> pass =
                areAllLevels ? CompletableFuture.completedFuture(null) : scan.submit(request, first.rows(), sample);
        return pass.thenApply(_ -> IntStream.range(0, subjects.size())
                .mapToObj(i -> gridOf(subjects.get(i), sample, i))
                .toList());
    }

    private static Grid gridOf(GroupedVariable subject, ValueSample sample, int column) {
        return subject.codes()
                .map(Codes::grid)
                .orElseGet(() -> sample.gridOf(column, subject.rules().threshold(), subject.cuts())
                        .with(subject.asked().stream().flatMapToDouble(at -> new Edge(at, subject.cuts()).bounds())));
    }

    /** Each of the scan's threads has counts of its own, so a survey takes only as many columns as keep them small. */
    private CompletableFuture<Void> surveyInRuns(
            List<GroupedVariable> subjects, List<Grid> grids, Request request, Map<Lineage, CertifiedGroups> found) {
        GroupedVariable first = subjects.getFirst();
        GroupSurvey.Strata strata = first.division().strata();
        int cells = grids.stream().mapToInt(Grid::cells).max().orElseThrow();
        long ofAColumn = GroupSurvey.bytesOf(cells, first.classes().flags().size(), strata);
        int run = Math.clamp(BYTES_OF_A_SURVEY / ofAColumn, 1, subjects.size());
        List<CompletableFuture<?>> surveys = new ArrayList<>();
        for (int from = 0; from < subjects.size(); from += run) {
            int to = Math.min(from + run, subjects.size());
            List<GroupedVariable> some = List.copyOf(subjects.subList(from, to));
            GroupSurvey survey = new GroupSurvey.Plan(
                            first.rows(),
                            columnsOf(some),
                            new ArrayList<>(grids.subList(from, to)),
                            first.classes().flags(),
                            strata)
                    .consumer(request);
            surveys.add(scan.submit(request, first.rows(), survey)
                    .thenCompose(pass -> {
                        pass.refusal().ifPresent(refusal -> {
                            throw Declined.because(refusal);
                        });
                        return histogramsOf(some, survey);
                    })
                    .thenAccept(histograms -> IntStream.range(0, some.size())
                            .forEach(i -> found.put(some.get(i).lineage(), conclude(some.get(i), histograms.get(i))))));
        }
        return CompletableFuture.allOf(surveys.toArray(CompletableFuture[]::new));
    }

    /** Without the rows that have left or matured, if those cannot be read in the memory. The groups are then only wider. */
    private CompletableFuture<List<Histogram>> histogramsOf(List<GroupedVariable> subjects, GroupSurvey survey) {
        List<Histogram> own = IntStream.range(0, subjects.size())
                .mapToObj(survey::histogramOf)
                .toList();
        return subjects.getFirst().division().changes().isEmpty()
                ? CompletableFuture.completedFuture(own)
                : checks.run(
                        workspace -> IntStream.range(0, own.size())
                                .mapToObj(i -> MovedRows.addedTo(own.get(i), subjects.get(i), workspace))
                                .toList(),
                        own);
    }

    private CertifiedGroups conclude(GroupedVariable subject, Histogram histogram) {
        CertifiedGroups groups = certifyAndKeep(subject, histogram);
        if (subject.isGuarded() && !subject.classes().equals(CountedClasses.NONE)) {
            // The job's sums are looked up without classes, and would take two more passes.
            certifyAndKeep(subject.withoutClasses(), histogram);
        }
        return groups;
    }

    private CertifiedGroups certifyAndKeep(GroupedVariable subject, Histogram histogram) {
        CertifiedGroups groups = Certification.of(subject, histogram);
        findingsOn(subject).keep(questionOf(subject), groups);
        files.write(subject, groups);
        return groups;
    }

    private Findings findingsOn(GroupedVariable subject) {
        return checks.findingsOn(subject.division().table(), new Workspace(0));
    }

    private static Findings.Question<CertifiedGroups> questionOf(GroupedVariable subject) {
        return GROUPS.about(subject.lineage(), 0);
    }

    private static RowExpr columnsOf(List<GroupedVariable> subjects) {
        return RowExpr.concat(subjects.stream().map(GroupedVariable::variable).toList());
    }
}

package org.larkspur.site.boundary;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.boundary.AuditFindings.RefusedAnalyst;

/** Adds lines up by who received them. */
final class Receipts {
    private static final List<String> REFUSALS =
            Arrays.stream(Refusal.values()).map(Refusal::name).toList();

    private record Owner(String analyst, String job) {}

    /** @param step that of the job's first refusal */
    private record Refused(long step, long times, boolean wentOn) {}

    private final Map<Owner, Refused> refusedJobs = new HashMap<>();
    private final SortedMap<String, ReceiptTotals> byRecipient = new TreeMap<>();
    private final SortedMap<String, ReceiptTotals> byAnalyst = new TreeMap<>();
    private final Map<Owner, ReceiptTotals> byJob = new LinkedHashMap<>();
    private final SortedMap<String, Long> refusals = new TreeMap<>();
    private final SortedMap<ScriptPolicy, ReceiptTotals> byPolicy = new TreeMap<>();
    private final Map<Owner, ScriptPolicy> policies = new HashMap<>();
    private final Map<Owner, Set<Subject>> subjects = new HashMap<>();
    private final SortedMap<String, Long> scripts = new TreeMap<>();
    private final SortedMap<String, SortedMap<String, ReceiptTotals>> borrowers = new TreeMap<>();
    private ReceiptTotals total = ReceiptTotals.NOTHING;
    private ReceiptTotals outcomeCounts = ReceiptTotals.NOTHING;
    private long rangesConfirmed;

    void add(JsonNode line) {
        String what = line.path("what").asText();
        Optional<String> refusal = REFUSALS.stream().filter(what::endsWith).findAny();
        String time = line.path("time").asText();
        JsonNode minRows = line.path("min_rows");
        ReceiptTotals received = new ReceiptTotals(
                1,
                line.path("kind").asText().equals("aggregate") ? 1 : 0,
                refusal.isPresent() ? 1 : 0,
                line.path("cells").asLong(),
                line.path("bytes").asLong(),
                minRows.isNumber() ? minRows.asLong() : null,
                time,
                time);
        total = total.then(received);
        rangesConfirmed += what.equals(Release.RANGES_CONFIRMED) ? 1 : 0;
        if (what.equals(Release.OUTCOME_COUNTS)) {
            outcomeCounts = outcomeCounts.then(received);
        }
        byRecipient.merge(line.path("to").asText(), received, ReceiptTotals::then);
        refusal.ifPresent(reason -> refusals.merge(reason, 1L, Long::sum));
        if (line.path("kind").asText().equals("borrowers")) {
            borrowers
                    .computeIfAbsent(line.path("to").asText(), _ -> new TreeMap<>())
                    .merge(what, received, ReceiptTotals::then);
            return;
        }
        boolean carriesData = !line.path("kind").asText().equals("control");
        if (carriesData) {
            byPolicy.merge(ScriptPolicy.of(line), received, ReceiptTotals::then);
        }
        if (line.path("analyst").isTextual()) {
            Owner owner =
                    new Owner(line.get("analyst").asText(), line.path("job").asText());
            byAnalyst.merge(owner.analyst(), received, ReceiptTotals::then);
            byJob.merge(owner, received, ReceiptTotals::then);
            if (carriesData || line.has("policy")) {
                policies.merge(owner, ScriptPolicy.of(line), ScriptPolicy::weaker);
            }
            if (line.has("script")) {
                addScript(owner, line);
            }
            long step = line.path("step").asLong();
            int refused = refusal.isPresent() || what.equals(Release.WITHHELD) ? 1 : 0;
            Refused before = refusedJobs.getOrDefault(owner, new Refused(step, 0, false));
            if (before.times + refused > 0) {
                refusedJobs.put(
                        owner, new Refused(before.step, before.times + refused, before.wentOn || step != before.step));
            }
        }
    }

    private void addScript(Owner owner, JsonNode line) {
        SortedMap<String, String> args = new TreeMap<>();
        line.path("args").forEachEntry((name, value) -> args.put(name, value.asText()));
        Subject subject = new Subject(line.get("script").asText(), args);
        subjects.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(subject);
        if (line.has("script_text")) {
            scripts.putIfAbsent(subject.scriptSha256(), line.path("seq").asLong());
        }
    }

    private List<RefusedAnalyst> refusedAnalysts() {
        Map<String, RefusedAnalyst> analysts = new TreeMap<>();
        refusedJobs.forEach((owner, job) -> analysts.merge(
                owner.analyst,
                new RefusedAnalyst(owner.analyst, job.times, 1, job.wentOn ? 1 : 0),
                RefusedAnalyst::plus));
        return analysts.values().stream()
                .sorted(Comparator.comparingLong(RefusedAnalyst::refusals).reversed())
                .toList();
    }

    AuditFindings findings(
            String site, LogHead head, long anchor, long problemCount, List<AuditFindings.Problem> problems) {
        List<AuditFindings.Job> jobs = byJob.entrySet().stream()
                .map(job -> new AuditFindings.Job(
                        job.getKey().analyst(),
                        job.getKey().job(),
                        job.getValue(),
                        policies.getOrDefault(job.getKey(), ScriptPolicy.NOT_RECORDED),
                        List.copyOf(subjects.getOrDefault(job.getKey(), Set.of()))))
                .sorted(Comparator.comparing(AuditFindings.Job::analyst))
                .toList();
        return new AuditFindings(
                site,
                head,
                anchor,
                problemCount,
                problems,
                total,
                byRecipient,
                byAnalyst,
                byPolicy,
                jobs,
                scripts,
                refusals,
                refusedAnalysts(),
                rangesConfirmed,
                outcomeCounts,
                borrowers);
    }
}

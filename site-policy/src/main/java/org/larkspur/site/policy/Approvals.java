package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.algebra.library.Signature;
import org.larkspur.protocol.disk.JsonFile;

/** The scripts that a policy admits: all, or else procedures with lawful arguments, and scripts with approved ones. */
public final class Approvals {
    private static final Map<String, Signature> LIBRARY = Procedures.TEXTS.values().stream()
            .collect(Collectors.toMap(Sha256::hex, text -> Signature.of(text).orElseThrow()));

    /** One object, so that an edit of such a policy revokes no reply that is under way. */
    private static final Approvals EVERYTHING = new Approvals(SitePolicy.OPEN);

    private final SitePolicy policy;
    private final Map<Lineage, List<ApprovedShapes>> bySubject = new HashMap<>();
    private final Map<String, Signature> procedures = new HashMap<>();

    /** With none of the scripts that the policy names. */
    Approvals(SitePolicy policy) {
        this.policy = policy;
    }

    static Approvals of(SitePolicy policy, Path policyFile, LibraryConsent consent) throws IOException {
        if (!policy.needsApprovals()) {
            return EVERYTHING;
        }
        Approvals approvals = new Approvals(policy);
        for (String entry : policy.scripts()) {
            if (LibraryConsent.concerns(entry)) {
                approvals.procedures.putAll(consent.covers(entry) ? LIBRARY : Map.of());
            } else {
                approvals.add(policyFile.resolveSibling(entry));
            }
        }
        return approvals;
    }

    /** A procedure's own text, or what {@code approve} wrote. */
    private void add(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        Optional<Signature> signature;
        try {
            signature = Signature.of(text);
        } catch (LarkspurException e) {
            throw new IOException("in " + file + ", " + e.getMessage(), e);
        }
        if (signature.isPresent()) {
            procedures.put(Sha256.hex(text), signature.get());
        } else if (file.toString().endsWith(".dml") && !text.startsWith("{")) {
            throw new IOException(
                    file + " lacks the line '#@ data: dataset'. Declare its arguments, or use 'larkspur approve'");
        } else {
            Approval approval = JsonFile.read(file, Approval.class);
            bySubject
                    .computeIfAbsent(approval.subject().lineage(), _ -> new ArrayList<>())
                    .add(new ApprovedShapes(approval));
        }
    }

    /** The same policy, as if it admitted just the library. */
    static Approvals ofLibrary(SitePolicy policy) {
        Approvals approvals = new Approvals(policy.withScripts(Set.of(LibraryConsent.ENTRY)));
        approvals.procedures.putAll(LIBRARY);
        return approvals;
    }

    /** Of the scripts that it admits one by one: see {@link JobScript#names}. */
    public List<String> names() {
        return Stream.concat(
                        procedures.keySet().stream(),
                        bySubject.keySet().stream().map(Lineage::toString))
                .sorted()
                .toList();
    }

    public boolean admitEverything() {
        return !policy.needsApprovals();
    }

    Segments segmentsOf(List<Holding> holdings) {
        return new Segments(policy, admittedAmong(holdings), true);
    }

    private List<Holding> admittedAmong(List<Holding> holdings) {
        return holdings.stream()
                .filter(holding -> policy.admits(holding.dataset()))
                .toList();
    }

    Screen screen(Optional<Lineage> subject, Optional<JobScript.Call> call, List<Holding> holdings) {
        List<ApprovedShapes> approved = subject.map(bySubject::get).orElse(List.of());
        String script = call.map(JobScript.Call::scriptSha256).orElse("");
        if (admitEverything()) {
            return (_, _) -> Optional.empty();
        } else if (!approved.isEmpty()) {
            return new ApprovedScript(approved);
        } else if (procedures.containsKey(script)) {
            return ArgumentRules.screen(
                    procedures.get(script),
                    LIBRARY.containsKey(script),
                    call.orElseThrow().args(),
                    policy,
                    admittedAmong(holdings));
        }
        return new Screen.Shut(LIBRARY.containsKey(script) ? Refusal.UNAPPROVED_LIBRARY : Refusal.NOT_ADMITTED);
    }
}

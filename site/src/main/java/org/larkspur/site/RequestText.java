package org.larkspur.site;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.DroppedRows;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.PublishRequest.Mode;
import org.larkspur.site.store.SiteStore;

/** A request to publish, as it goes to the running site: the command's flags, each before a space, and then the folder's absolute path. */
final class RequestText {
    private static final String AS_OF = PublishRequest.AS_OF_FLAG + "=";
    private static final Map<String, Mode> MODES = Map.of(
            DroppedRows.FLAG, Mode.REPLACE_WITH_DROPS,
            SiteStore.APPEND_FLAG, Mode.APPEND,
            PublishRequest.ERASE_FLAG, Mode.ERASE);

    private RequestText() {}

    static String of(PublishRequest request) {
        StringBuilder text = new StringBuilder();
        MODES.forEach((flag, mode) -> text.append(mode == request.mode() ? flag + " " : ""));
        request.asOf().ifPresent(day -> text.append(AS_OF + day + " "));
        text.append(request.dryRun() ? PublishRequest.DRY_RUN_FLAG + " " : "");
        request.folder().ifPresent(folder -> text.append(folder.toAbsolutePath().normalize()));
        return text.toString();
    }

    /** @throws ImportException if it has a flag that this release does not know */
    static PublishRequest parse(String text) throws ImportException {
        Mode mode = Mode.REPLACE;
        Optional<LocalDate> asOf = Optional.empty();
        boolean dryRun = false;
        String rest = text;
        while (rest.startsWith("--")) {
            String[] words = rest.split(" ", 2);
            if (words[0].startsWith(AS_OF)) {
                asOf = Optional.of(LocalDate.parse(words[0].substring(AS_OF.length())));
            } else if (words[0].equals(PublishRequest.DRY_RUN_FLAG)) {
                dryRun = true;
            } else if (MODES.containsKey(words[0])) {
                mode = MODES.get(words[0]);
            } else {
                throw new ImportException("the running site does not know " + words[0]);
            }
            rest = words[1];
        }
        return new PublishRequest(
                Optional.of(rest).filter(path -> !path.isEmpty()).map(Path::of), mode, asOf, dryRun);
    }
}

package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;
import org.larkspur.masked.BlindTags.Tag;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.site.store.LinkFolder;
import org.larkspur.site.store.Linking;
import org.larkspur.site.store.OrphanedFiles;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.RowFile;

/** A partner's side of private matching. The tags of its people are made once for all lenders. */
final class PartnerTags {
    private final Linking linking;
    private final CpuThrottle throttle;

    private record People(String table, String name) {}

    private final Map<DatasetName, People> people = new HashMap<>();

    PartnerTags(Linking linking, CpuThrottle throttle) {
        this.linking = linking;
        this.throttle = throttle;
    }

    /** Tells a lender whether the tags that it has kept still hold. */
    String nameOfSecret(DatasetName dataset) throws IOException {
        return Sha256.hex(linking.secretFor("name of the secret for " + dataset))
                .substring(0, 32);
    }

    String peopleOf(Pin pin, DatasetName dataset) throws IOException {
        String table = linking.sourceOf(pin, dataset).orElseThrow();
        synchronized (people) {
            if (!people.containsKey(dataset) || !people.get(dataset).table.equals(table)) {
                people.put(dataset, new People(table, linking.peopleOf(pin, dataset)));
            }
            return people.get(dataset).name;
        }
    }

    /** @param rows the lender's. Each point lets it test one person, so it gets no more */
    void serve(LinkSession lender, Pin pin, DatasetName dataset, long rows) throws IOException {
        byte[] secret = linking.secretFor("tags of " + dataset);
        long left = rows;
        for (ByteBuffer items = lender.hearItems(BlindTags.POINT_BYTES);
                items.hasRemaining();
                items = lender.hearItems(BlindTags.POINT_BYTES)) {
            List<byte[]> points = BlindTags.pointsIn(items);
            left -= points.size();
            if (left < 0) {
                throw new IOException(lender.peer() + " sent more points than it has rows");
            }
            List<byte[]> products = BlindTags.each(points, point -> BlindTags.times(secret, point), throttle);
            lender.sendItems("blinded points", BlindTags.itemsOf(products), BlindTags.POINT_BYTES);
        }
        ByteBuffer chunk = ByteBuffer.allocate(LinkSession.CHUNK_BYTES);
        try (RowFile.Reader tags = openTags(lender, pin, dataset, secret)) {
            while (tags.next()) {
                if (!chunk.putLong(tags.key()).putInt((int) tags.cells()[0]).hasRemaining()) {
                    lender.sendItems("tags", chunk, BlindTags.TAG_BYTES);
                }
            }
        }
        lender.sendItems("tags", chunk, BlindTags.TAG_BYTES);
        lender.endItems();
    }

    /** In their own order, which tells nothing of the people's. */
    private synchronized RowFile.Reader openTags(LinkSession lender, Pin pin, DatasetName dataset, byte[] secret)
            throws IOException {
        LinkFolder folder = linking.folderOf(pin.snapshot().version());
        Path files = folder.ownTags(dataset).resolve(nameOfSecret(dataset));
        OrphanedFiles.delete(files.getParent(), Set.of(files));
        String name = peopleOf(pin, dataset);
        RowFile sorted = new RowFile(files.resolve(name + ".sorted"), 1);
        if (Files.notExists(sorted.path())) {
            TagFile.update(files, name, folder.byBorrower(linking.borrowersOf(pin, dataset)), batch -> {
                lender.requireOpen();
                return BlindTags.each(
                        batch, person -> BlindTags.tagOf(BlindTags.times(secret, BlindTags.pointOf(person))), throttle);
            });
            OrphanedFiles.delete(files, Set.of(LinkFolder.latestTagsIn(files).path()));
        }
        double[] low = new double[1];
        RowSource tags = RowSource.of(
                low.length,
                sink -> LinkFolder.latestTagsIn(files).rows().sendTo((_, cells, _) -> {
                    Tag tag = TagFile.tagIn(cells);
                    low[0] = tag.low();
                    sink.accept(tag.high(), low, 0);
                }));
        try {
            return sorted.filledFrom(folder.sorted(tags)::sendTo).read();
        } catch (IOException e) {
            Files.deleteIfExists(sorted.path());
            throw e;
        }
    }
}

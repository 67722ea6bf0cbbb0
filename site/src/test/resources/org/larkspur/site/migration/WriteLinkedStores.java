import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;
import org.larkspur.algebra.id.*;
import org.larkspur.protocol.LinkWire;
import org.larkspur.site.store.*;
import org.larkspur.site.store.PublishRequest.Mode;

/**
 * Wrote format-7.zip, with the jars of 54989138:
 *
 * <pre>java -cp 'JARS/*' WriteLinkedStores.java /tmp/larkspur-linked-stores</pre>
 *
 * The lender north erases loan 0 with its second month. In its third the view by term waits, and its fourth waits whole. The partner
 * credit has followed all that. The partner late has been down since the first month. versions.txt has north's two and credit's.
 */
class WriteLinkedStores {
    static final DatasetName LOANS = new DatasetName("loans");
    static final DatasetName BUREAU = new DatasetName("bureau");
    static final SiteId NORTH = new SiteId("north");
    static Path root;

    public static void main(String[] arguments) throws Exception {
        root = Path.of(arguments[0]);
        try (SiteStore north = open("north", loans(0, 300));
                SiteStore credit = open("credit", export("bureau", "key,score", 1, 1000, key -> "" + (300 + key * 37 % 500)));
                SiteStore late = open("late", export("bureau", "key,score", 1, 1000, key -> "" + (300 + key * 37 % 500)))) {
            link(north, credit);
            link(north, late);
            for (int end : new int[] {600, 800, 810}) {
                System.out.println(north.publish(PublishRequest.of(loans(1, end), end == 600 ? Mode.ERASE : Mode.REPLACE)).summary());
                link(north, credit);
            }
            Files.write(root.resolve("versions.txt"), Stream.concat(north.versions().stream(), Stream.of(credit.current().version())).map(DataVersion::name).toList());
        }
    }

    static Path loans(int first, int end) throws Exception {
        return export("loans", "key,amount,term", first, end, key -> key * 7919 % 10007 + "," + (key < 610 ? key % 2 * 2 : 0));
    }

    static Path export(String dataset, String header, int first, int end, java.util.function.IntFunction<String> cells) throws Exception {
        Path folder = Files.createTempDirectory("export");
        Files.write(folder.resolve(dataset + ".csv"), Stream.concat(Stream.of(header), IntStream.range(first, end).mapToObj(key -> key + "," + cells.apply(key))).toList());
        return folder;
    }

    static SiteStore open(String site, Path source) throws Exception {
        Path own = Files.createDirectories(root.resolve(site));
        Secret secret = new Secret(Files.writeString(root.resolve("secret"), "known to all the sites"));
        Declarations byTerm = new Declarations() {
            public Optional<List<Double>> cutsOf(DatasetName dataset, String column) {
                return Optional.of(List.of(1.0)).filter(_ -> column.equals("term"));
            }

            public Set<String> outcomesOf(DatasetName dataset) {
                return Set.of();
            }

            public int bins() {
                return 8;
            }
        };
        return SiteStore.open(
                new StoreSettings(new SiteId(site), own.resolve("state"), own.resolve("marks"), secret, secret, () -> 50, Duration.ZERO, List.of(), () -> true, "", true, BUREAU::equals, () -> byTerm),
                source);
    }

    static void link(SiteStore lender, SiteStore partner) throws Exception {
        LenderVersions versions = lender.linking().toLend();
        partner.linking().terms().adopt(NORTH, LinkWire.Terms.newBuilder().addAnalysts("*").addDatasets("*").build());
        partner.linking().follow(NORTH, versions);
        for (DataVersion version : partner.linking().lacking(BUREAU, NORTH, LOANS, versions)) {
            try (Pin pin = lender.pin(version).orElseThrow()) {
                People.Lent lent = new People.Lent(NORTH, LOANS, version, pin.snapshot().tables().get(LOANS).holding().keys(), "", versions.erasure());
                partner.linking().link(BUREAU, lent, lender.linking().borrowersOf(pin, LOANS), versions);
            }
        }
    }
}

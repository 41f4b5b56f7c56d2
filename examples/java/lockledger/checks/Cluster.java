package lockledger.checks;

import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;
import static lockledger.checks.Refusal.must;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * One version of the cluster file. It comes from the worker's own profile, or has a digest that the witnesses have
 * certified. So its signature is checked only against damage, and the rules for its content are not checked again.
 */
public final class Cluster {
  /** The latest rules by which this library can check a proof. */
  public static final int KNOWN_RULES = 6;

  /** The rules of a cluster file that names none. */
  private static final int UNNAMED_RULES = 5;
  private static final Pattern TERM = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)(ms|\u00b5s|us|ns|h|m|s)");
  private static final Map<String, Double> NANOSECONDS =
      Map.of("h", 3600e9, "m", 60e9, "s", 1e9, "ms", 1e6, "\u00b5s", 1e3, "us", 1e3, "ns", 1.0);

  public final Bytes id, digest;
  public final long set;
  /** The owner, and then former ones whose enrolments still count. */
  public final List<Bytes> owners = new ArrayList<>();
  final Cluster previous;
  private final long version, rules;
  private final List<List<Bytes>> witnesses = new ArrayList<>();

  private Cluster(Json file, Cluster previous) {
    this.previous = previous;
    id = key(file.get("id"));
    owners.add(key(file.get("owner")));
    version = file.get("version").number();
    set = previous == null ? 0 : version;
    rules = file.has("rules") ? file.get("rules").number() : UNNAMED_RULES;
    must(0 < version && version < 1L << 32 && 0 < rules && rules < 1 << 16, "invalid", "its version is out of range");
    var values =
        new ArrayList<>(List.of(number(4, version), number(2, file.get("incarnation").number()), owners.get(0)));
    values.add(join(duration(file.get("retention")), duration(file.get("tolerance")), nodes(file.get("coordinators"))));
    values.add(number(4, file.get("shards").items().size()));
    for (Json shard : file.get("shards").items()) {
      witnesses.add(shard.get("witnesses").items().stream().map(node -> key(node.get("key"))).toList());
      values.add(nodes(shard.get("witnesses")));
    }
    if (previous != null) {
      List<Bytes> issuers = file.get("issuers").items().stream().map(Cluster::key).toList();
      owners.addAll(issuers);
      values.add(join(number(4, issuers.size()), join(issuers), previous.digest));
    }
    values.add(file.has("rules") ? number(2, rules) : Bytes.EMPTY);
    digest = Bytes.digest(previous == null ? 1 : 2, "cluster", id, join(values));
    must(Signatures.verifies(owners.get(0), digest, file.get("signature").hex()), "invalid",
        "the owner has not signed it");
  }

  /** Reads cluster.json. */
  public static Cluster parse(String text) {
    Json newest = Json.parse(text);
    must(newest.get("format").number() <= 3, "later", "the cluster file has a later format, so upgrade this library");
    Cluster cluster = null;
    for (Json file : newest.get("earlier").items()) {
      cluster = new Cluster(file, cluster);
    }
    return new Cluster(newest, cluster);
  }

  /** Returns this file or the one before it that has brought a set, or null. */
  public Cluster ofSet(long wanted) {
    return set == wanted ? this : previous == null ? null : previous.ofSet(wanted);
  }

  /** Whether old is this file or one before it. A first file stands for its earlier versions. */
  public boolean includes(Cluster old) {
    Cluster own = ofSet(old.set);
    if (own == null || old.set > 0) {
      return own != null && own.digest.equals(old.digest);
    }
    boolean sameKeys = own.id.equals(old.id) && own.owners.equals(old.owners) && own.witnesses.equals(old.witnesses);
    return sameKeys && own.rules == old.rules && own.version >= old.version;
  }

  public int shards() {
    return witnesses.size();
  }

  /** Returns the shard that keeps a record. */
  public int shardOf(Bytes name) {
    int open = 0;
    while (open < name.size() && name.at(open) != '{') {
      open++;
    }
    int close = open + 1;
    while (close < name.size() && name.at(close) != '}') {
      close++;
    }
    Bytes routed = close < name.size() && close > open + 1 ? name.slice(open + 1, close) : name;
    return (int) Long.remainderUnsigned(new Reader(Bytes.hash(routed)).number(8), shards());
  }

  Bytes digestOf(Header header) {
    return Bytes.digest(2, "header", id, header.signed());
  }

  /** Refuses it unless a quorum of this file's witnesses has countersigned the header. */
  void checkCertificate(Header header, Bytes certificate) {
    must(rules <= KNOWN_RULES, "later", "the cluster has later rules, so upgrade this library");
    var r = new Reader(certificate);
    List<Bytes> keys = witnesses.get(header.shard());
    long epoch = r.number(8), signers = r.number(4);
    boolean good = header.set() == set && epoch >>> 32 == set && header.epoch() <= epoch && 2 * signers > keys.size();
    for (int last = -1, witness; good && !r.done(); last = witness) {
      witness = (int) r.number(1);
      Bytes said =
          Bytes.digest(2, "countersignature", id, number(8, epoch), digestOf(header), number(1, witness), r.take(8));
      good = last < witness && witness < keys.size() && Signatures.verifies(keys.get(witness), said, r.take(64));
    }
    must(good, "certificate", "no quorum of witnesses has certified the batch");
  }

  private static Bytes key(Json digits) {
    must(digits.hex().size() == 32, "invalid", "a key has another length");
    return digits.hex();
  }

  private static Bytes nodes(Json nodes) {
    var parts = new ArrayList<>(List.of(number(4, nodes.items().size())));
    for (Json node : nodes.items()) {
      Bytes name = Bytes.of(node.get("name").text()), address = Bytes.of(node.get("address").text());
      parts.add(join(name.counted(4), key(node.get("key")), address.counted(4)));
    }
    return join(parts);
  }

  private static Bytes duration(Json text) {
    long sum = 0;
    for (var term = TERM.matcher(text.text()); term.find();) {
      sum += new BigDecimal(term.group(1)).multiply(new BigDecimal(NANOSECONDS.get(term.group(2)))).longValue();
    }
    return number(8, sum);
  }

  /** Whether an agent's certificate must have an agent's name, as it must from rules 6 on. */
  public boolean namesAgents() {
    return rules >= 6;
  }

  /** Whether an agent shows a look at each id beside a try that is busy, as it does from rules 6 on. */
  boolean busyShowsLooks() {
    return rules >= 6;
  }
}

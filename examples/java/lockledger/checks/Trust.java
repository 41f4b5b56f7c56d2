package lockledger.checks;

import static lockledger.checks.Refusal.must;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/** The cluster file that a worker trusts in each shard, and how that moves on. Any thread may use it. */
public final class Trust {
  private volatile List<Cluster> files;
  // The calls that one batch has answered wait for one check of its certificate.
  private final ConcurrentHashMap<Bytes, Boolean> passed = new ConcurrentHashMap<>();

  public Trust(List<Cluster> files) {
    this.files = List.copyOf(files);
  }

  /** The list never changes, so a call can keep it as what was trusted when it was sent. */
  public List<Cluster> files() {
    return files;
  }

  /** Refuses a batch unless it is certified by witnesses that have been trusted since then. */
  void check(List<Cluster> then, Header header, Bytes certificate) {
    must(header.shard() < then.size(), "shard", "the cluster has no such shard");
    must(header.set() >= then.get(header.shard()).set, "old-set", "its witnesses had been replaced before the call");
    Cluster trusted = files.get(header.shard());
    if (header.set() > trusted.set) {
      throw new Refusal(header.shard());
    }
    Cluster own = trusted.ofSet(header.set());
    must(own != null, "certificate", "no witnesses have had its epoch");
    if (passed.size() > 256) {
      passed.clear();
    }
    passed.computeIfAbsent(Bytes.join(header.signed(), certificate), both -> {
      own.checkCertificate(header, certificate);
      return true;
    });
  }

  /** Trusts the next file in a shard, if the witnesses that it replaces have certified their stop. */
  public synchronized void follow(int shard, Bytes handOver) {
    var r = new Reader(handOver);
    Header header = Header.read(r);
    int start = r.at;
    var orders = new HashSet<Bytes>();
    for (int n = r.within(4, 0, 15); n > 0; n--) {
      orders.add(orderInViewChange(r));
    }
    Bytes viewChanges = r.since(start), certificate = Header.readCertificate(r), text = r.take(r.number(4));
    must(r.done(), "malformed", "bytes are left over");
    Cluster trusted = files.get(shard);
    // A shard other than the first may have skipped the trusted set.
    Cluster ended = shard > 0 ? trusted.ofSet(header.set()) : trusted;
    must(ended != null && header.shard() == shard, "hand-over", "it ends another set or shard");
    Bytes body = Bytes.hash(Bytes.hash(), Bytes.hash(Bytes.number(1, 2), viewChanges));
    must(orders.size() == 1 && header.body().equals(body), "hand-over", "its batch is no stop");
    ended.checkCertificate(header, certificate);
    Cluster next = Cluster.parse(text.toString());
    boolean follows = orders.contains(next.digest) && next.set > trusted.set && next.includes(trusted);
    must(follows && (shard > 0 || next.previous.set == trusted.set), "hand-over", "its file is not the next");
    if (ended != trusted && !files.get(0).includes(next)) {
      throw new Refusal(0); // those witnesses may have been replaced because their keys had leaked
    }
    var changed = new ArrayList<>(files);
    changed.set(shard, next);
    files = List.copyOf(changed);
  }

  private static Bytes orderInViewChange(Reader r) {
    r.take(2 + 8 + 1 + 32 + 8 + 48 + 1);
    boolean names = r.within(1, 0, 3) >= 2;
    r.take(8 * r.number(4));
    Bytes order = r.take(names ? 32 : 0);
    r.take((names ? 8 * r.within(4, 0, 15) : 0) + 64);
    return order;
  }
}

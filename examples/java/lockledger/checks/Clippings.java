package lockledger.checks;

import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;
import static lockledger.checks.Refusal.must;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** The echoes, sights and entries of a proof, each of which is in a certified batch. */
final class Clippings {
  private static final int MAX_LEAVES = 49_152, HOP_SIZE = 133 + 32;

  record Request(int shard, Bytes session, long op) {
    boolean precedes(Request other) {
      return shard == other.shard && session.equals(other.session) && Long.compareUnsigned(op, other.op) < 0;
    }
  }

  record Echo(Request request, int answer, Bytes tag) {}

  /** `home` is the encoded Ref of the request that decides a pin, or empty. */
  record Sight(Header header, Bytes tag, long version, Bytes home, Bytes value) {}

  /** Where a part is in the log. `encoded` goes from its Opener to its partPath. */
  record Place(Bytes encoded, Header header, Bytes certificate) {}

  /** `item` has the entry's encoding, and for a grant that of its Content. */
  record Seen(Request request, Entry entry, Bytes item, Bytes path, Place place) {}

  final List<Echo> echoes = new ArrayList<>();
  final List<Sight> sights = new ArrayList<>();
  final List<Seen> entries = new ArrayList<>();

  /** Reads a proof, or refuses it. */
  Clippings(Trust trust, List<Cluster> then, Bytes proof) {
    for (var r = new Reader(proof); !r.done(); ) {
      int start = r.at;
      Bytes opener = r.take(72);
      Bytes session = join(opener.slice(0, 8), Bytes.digest(2, "session", Bytes.zeros(32), opener));
      Bytes stamp = join(number(1, 0x20), session, r.take(92));
      var hops = new Reader(r.take(HOP_SIZE * r.number(4)));
      int pathStart = r.at;
      r.take(33 * r.within(4, 0, 32));
      var partPath = new Reader(r.since(pathStart));
      var place = new Place(r.since(start), Header.read(r), Header.readCertificate(r));
      Bytes part = Bytes.hash(number(1, 0), stamp, readLeaves(r, session, place));
      while (!hops.done()) {
        Bytes hop = hops.take(133), seq = number(8, new Reader(stamp.slice(41, 49)).number(8) + 1);
        must(hop.slice(0, 81).equals(join(stamp.slice(0, 41), seq, part)), "chain", "its parts do not connect");
        part = Bytes.hash(number(1, 0), hop, hops.take(32));
        stamp = hop;
      }
      must(partPath.climb(part).equals(place.header.root()), "root", "its part is not in the batch");
      trust.check(then, place.header, place.certificate);
    }
  }

  /** Returns the root of the part's items. */
  private Bytes readLeaves(Reader r, Bytes session, Place place) {
    var roots = new HashSet<Bytes>();
    for (int n = r.within(2, 1, MAX_LEAVES - echoes.size() - sights.size() - entries.size()); n > 0; n--) {
      int start = r.at, shard = place.header.shard();
      if (r.peek() == 4) {
        r.take(1);
        echoes.add(new Echo(new Request(shard, session, r.number(8)), r.within(1, 0, 25), r.take(16)));
        roots.add(r.climbWide(Bytes.hash(r.since(start))));
      } else if (r.peek() == 5) {
        r.take(9);
        Bytes tag = r.take(16);
        long version = r.number(8);
        Bytes home = r.take(50 * r.within(1, 0, 1)), head = r.since(start), name = r.take(r.within(4, 1, 256));
        Bytes value = r.within(1, 0, 1) == 1 ? r.take(r.number(4)) : null;
        sights.add(new Sight(place.header, tag, version, home, value));
        roots.add(r.climbWide(Bytes.hash(head, Entry.contentHash(name, value))));
      } else {
        Entry entry = Entry.readItem(r);
        Bytes item = r.since(start);
        start = r.at;
        roots.add(r.climbWide(entry.hash));
        entries.add(new Seen(new Request(shard, session, entry.op), entry, item, r.since(start), place));
      }
    }
    must(roots.size() == 1, "root", "its items are not of one part");
    return roots.iterator().next();
  }
}

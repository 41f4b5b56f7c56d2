package lockledger.checks;

import static lockledger.checks.Bytes.join;
import static lockledger.checks.Bytes.number;
import static lockledger.checks.Refusal.must;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lockledger.checks.Clippings.Echo;
import lockledger.checks.Clippings.Seen;
import lockledger.checks.Clippings.Sight;
import lockledger.checks.Form.Claim;

/** A call, and what proofs have shown of it. Nothing else that the agent says counts. */
public final class Checked {
  /** The log's answers. */
  public static final int UNPROVED = 0, DONE = 1, SPENT = 8, REFUSED = 9, REUSED = 10, TOO_LARGE = 12;
  public static final int CALLED_OFF = 14, FAILED = 15, TOO_OLD = 16;
  // An answer counts only if all that decides it is in the echo's tag. An agent can bring any other about at will.
  private static final Set<Integer> ENDED = Set.of(8, 9, 14, 15), ON_DATES = Set.of(16, 17);
  private static final Set<Integer> ABOUT_IDS = Set.of(8, 9, 10, 14, 15, 16, 17);
  private static final Set<Integer> REFUSALS = Set.of(4, 12, 13, 19, 21, 22, 23, 24), BUSY = Set.of(2, 5);

  public final Form form;
  private final Bytes nonce;
  private final Trust trust;
  private final Cluster cluster;
  private final List<Claim> claims;
  private final Seen[] grants, ends;
  private final List<Echo> echoes = new ArrayList<>();
  /** The positions of each shard's claims, and that shard's echo. */
  private final TreeMap<Integer, List<Integer>> legs = new TreeMap<>();
  private final Map<Integer, Echo> requests = new HashMap<>();
  private Bytes memo;
  private Plan plan;
  private Sight sight;
  private Map<Integer, Bytes> saved = new HashMap<>();

  private Bytes turn = Bytes.EMPTY;
  /** Whether the tag of its only leg's echo has the memo. */
  private boolean hasMemo;
  private int shown;

  public Checked(Trust trust, Form form, Bytes nonce) {
    this.trust = trust;
    this.form = form;
    this.nonce = nonce;
    cluster = trust.files().get(0);
    claims = form.claims;
    memo = form.memo;
    grants = new Seen[claims.size()];
    ends = new Seen[claims.size()];
    for (int at = 0; at < claims.size(); at++) {
      legs.computeIfAbsent(cluster.shardOf(claims.get(at).name()), shard -> new ArrayList<>()).add(at);
    }
  }

  public boolean spansShards() {
    return legs.size() > 1;
  }

  /** Gives an Apply its turn, as that is encoded, and returns true. One across shards or with long values has none. */
  public boolean takeTurn(Bytes encoded) {
    boolean may = !spansShards() && !form.hasLongValues();
    turn = may ? encoded : Bytes.EMPTY;
    return may;
  }

  /** Returns null unless an Apply has been granted. */
  public Plan plan() {
    return plan;
  }

  /**
   * Returns DONE, UNPROVED or a refusal. DONE means that all is granted, and that an Apply has done what its plan says.
   * After a Refusal that is `behind`, the same proof may be checked again.
   */
  public synchronized int check(List<Cluster> then, Bytes proof) {
    shown = answerOf(then, proof);
    return shown;
  }

  /**
   * Whether a job has run though the one before it in its line had not ended. Both must have been checked. A session's
   * operations run in the order of their numbers, and only a job that ends at once gives the turn on.
   */
  public synchronized boolean passed(Checked before) {
    Echo own = requests.get(legs.firstKey()), earlier = before.requests.get(before.legs.firstKey());
    if (turn.size() == 0 || turn.slice(8, 12).equals(Bytes.zeros(4)) || own == null || own.answer() != 0) {
      return false;
    }
    boolean atOnce = before.grants[0] == null || before.grants[0].entry().passes();
    boolean ended = before.shown == DONE ? !before.plan.writes.isEmpty() : ENDED.contains(before.shown);
    return !(earlier != null && earlier.request().precedes(own.request()) && atOnce && ended);
  }

  private int answerOf(List<Cluster> then, Bytes proof) {
    if (form.kind == Form.Kind.PEEK) {
      return checkPeek(new Clippings(trust, then, proof));
    }
    take(then, proof);
    for (int at = 0; at < claims.size(); at++) {
      if (claims.get(at).isId() && grants[at] != null && grants[at].entry().before.version != 0) {
        return answerOfUsedId(grants[at].entry().value);
      }
    }
    if (Arrays.asList(grants).contains(null)) {
      return refusal();
    }
    if (form.kind != Form.Kind.APPLY) {
      return form.kind == Form.Kind.GET && spansShards() ? judgeJob(new HashMap<>()) : DONE;
    }
    plan = new Plan(claims, memo, granted());
    if (plan.writes.values().stream().filter(Objects::nonNull).mapToLong(Bytes::size).sum() > Form.MAX_COMMIT) {
      return TOO_LARGE;
    }
    int answer = plan.writes.isEmpty() && plan.verdict() != Plan.DONE ? DONE : judgeJob(plan.writes);
    return answer == DONE && memo.equals(Form.UNCLEAR) ? TOO_OLD : answer;
  }

  /** Returns what the end of a grant must write, given the records' new values. Null deletes. */
  public Map<Integer, Bytes> writesOf(Map<Bytes, Bytes> values, boolean fails) {
    form.requireRoom(values.values().stream());
    var writes = new HashMap<Integer, Bytes>();
    for (int at = 0; at < claims.size(); at++) {
      Bytes name = claims.get(at).name();
      if (claims.get(at).isId()) {
        writes.put(at, form.job.withFirst(fails ? 4 : values.isEmpty() ? 5 : 0));
      } else if (values.containsKey(name) && (values.get(name) != null || grants[at].entry().value != null)) {
        writes.put(at, values.get(name));
      }
    }
    return writes;
  }

  /**
   * Is check for the end of a granted Acquire, which has a new nonce. DONE means that every shard has saved its share
   * of the writes, and that what was only read was still held.
   */
  public synchronized int checkCommit(List<Cluster> then, Bytes proof, Bytes own, Map<Integer, Bytes> writes) {
    take(then, proof);
    int answer = judge(own, writes);
    for (int shard : legs.keySet()) {
      // The ends alone could be those of a commit that the agent made early.
      if (answer == DONE && !writes.keySet().containsAll(legs.get(shard)) && commitAnswer(shard, own, writes) != 0) {
        return UNPROVED;
      }
    }
    return answer;
  }

  /** Returns each claim's record as it was granted. */
  public synchronized List<Plan.State> granted() {
    if (sight != null) {
      return List.of(new Plan.State(sight.version(), 0, sight.value()));
    }
    return Arrays.stream(grants)
        .map(Seen::entry)
        .map(grant -> {
          long version = grant.before.version != 0 ? grant.before.version : Plan.UNWRITTEN + grant.before.floor;
          return new Plan.State(version, grant.ticket, grant.value);
        })
        .toList();
  }

  /** Returns each record as the call has left it. */
  public synchronized Map<Bytes, Plan.State> left() {
    var records = new HashMap<Bytes, Plan.State>();
    List<Plan.State> granted = granted();
    for (int at = 0; at < claims.size(); at++) {
      Plan.State found = granted.get(at);
      Plan.State now =
          saved.containsKey(at) ? new Plan.State(ends[at].entry().version, found.token(), saved.get(at)) : found;
      records.put(claims.get(at).name(), now);
    }
    return records;
  }

  /** Returns what `lockledger verify` checks, for a call that is done: the grants, and any ends. */
  public synchronized Bytes proofFile() {
    var entries = new ArrayList<Bytes>();
    for (int at = 0; at < claims.size(); at++) {
      Entry grant = grants[at].entry();
      Bytes value = saved.getOrDefault(at, grant.value);
      Bytes optional = value == null ? number(1, 0) : join(number(1, 1), value.counted(4));
      entries.add(shown(grants[at], grant.kind == Entry.APPLIED ? optional : Bytes.EMPTY));
      if (ends[at] != null && !grant.passes()
          && ends[at].entry().content.equals(Entry.contentHash(grant.name, value))) {
        entries.add(shown(ends[at], join(grant.name.counted(4), optional)));
      }
    }
    return join(Bytes.of("lockledger/2/proof\n"), cluster.id, number(4, entries.size()), join(entries));
  }

  private Bytes shown(Seen seen, Bytes rest) {
    Header header = seen.place().header();
    // No check has needed the leader's signature. A file with a garbled one is refused, and one with a blank is not.
    boolean signed = Signatures.verifies(header.leader(), cluster.digestOf(header), header.signature());
    Bytes batch = join(header.signed(), signed ? header.signature() : Bytes.zeros(64), seen.place().certificate());
    return join(seen.item(), rest, seen.path(), seen.place().encoded(), batch);
  }

  /** The sight with the highest version counts, unless its pin's home may have decided before the call began. */
  private int checkPeek(Clippings clippings) {
    int shard = legs.firstKey();
    Bytes tag = Bytes.hash(number(1, 5), nonce, claims.get(0).name().counted(4)).slice(0, 16);
    List<Sight> sights = clippings.sights;
    boolean own = sights.stream().allMatch(s -> s.header().shard() == shard && s.tag().equals(tag));
    must(own && clippings.entries.isEmpty(), "call", "it has an item that the call did not ask for");
    echoes.addAll(clippings.echoes);
    sights.sort(Comparator.comparingLong(s -> s.version() % Plan.UNWRITTEN));
    if (!sights.isEmpty() && stands(sights.get(sights.size() - 1), sights)) {
      sight = sights.get(sights.size() - 1);
      return DONE;
    }
    var answers = echoes.stream().filter(e -> e.request().shard() == shard && e.tag().equals(tag)).map(Echo::answer);
    return answers.filter(REFUSALS::contains).findFirst().orElse(UNPROVED);
  }

  private boolean stands(Sight last, List<Sight> all) {
    Bytes home = last.home();
    if (home.size() == 0) {
      return true;
    }
    Echo isOpen = echo((int) new Reader(home).number(2), Bytes.hash(number(1, 6), nonce, home).slice(0, 16));
    // The later of two pins came after the call began.
    return isOpen != null && isOpen.answer() == 2 || all.stream().anyMatch(other -> !other.home().equals(home));
  }

  private void take(List<Cluster> then, Bytes proof) {
    var clippings = new Clippings(trust, then, proof);
    must(clippings.sights.isEmpty(), "call", "it has a sight that the call did not ask for");
    echoes.addAll(clippings.echoes);
    if (requests.isEmpty()) {
      findRequests();
      // A call-off of an id that may have been forgotten goes on to save it as unclear.
      if (form.job.equals(Form.CALLED_OFF) && requests.get(legs.firstKey()) == null) {
        memo = Form.UNCLEAR;
        findRequests();
      }
    }
    clippings.entries.forEach(this::takeEntry);
  }

  private void findRequests() {
    legs.forEach((shard, leg) -> {
      Echo echo = null;
      if (form.kind == Form.Kind.APPLY && !spansShards()) {
        Bytes asked = join(number(2, claims.size()), Form.changes(claims), memo);
        echo = echo(shard, Form.tag(2, nonce, claims, asked, turn));
        hasMemo = echo != null;
      }
      // An Apply may run as an acquire and a commit, but would then keep no turn, nor be told "forgotten".
      if (echo == null && !form.job.equals(Form.CALLED_OFF) && turn.size() == 0) {
        echo = echo(shard, Form.tag(1, nonce, leg.stream().map(claims::get).toList(), Bytes.EMPTY));
      }
      requests.put(shard, echo);
    });
  }

  private Echo echo(int shard, Bytes tag) {
    return echoes.stream()
        .filter(echo -> echo.request().shard() == shard && echo.tag().equals(tag))
        .findFirst()
        .orElse(null);
  }

  private void takeEntry(Seen seen) {
    String why = "it has an entry that the call did not ask for";
    Entry entry = seen.entry();
    Echo echo = requests.get(seen.request().shard());
    List<Integer> leg = legs.get(seen.request().shard());
    must(echo != null && echo.request().equals(seen.request()) && entry.claim < leg.size(), "call", why);
    int at = leg.get(entry.claim);
    must(entry.mode == claims.get(at).mode(), "call", why);
    if (entry.before != null) {
      boolean mayPass = form.kind == Form.Kind.GET || form.kind == Form.Kind.APPLY;
      must(grants[at] == null && entry.name.equals(claims.get(at).name()) && (mayPass || !entry.passes()), "call", why);
      entry.checkGrant();
      grants[at] = seen;
    } else {
      boolean closes = entry.kind == Entry.RELEASED || entry.kind == Entry.WRITTEN;
      must(closes && grants[at] != null && grants[at].entry().ticket == entry.ticket && ends[at] == null, "call", why);
    }
    if (entry.before == null || entry.passes()) {
      ends[at] = seen;
    }
  }

  private int answerOfUsedId(Bytes value) {
    Bytes used = value != null && value.size() == 12 ? value : Bytes.zeros(12);
    if (used.equals(Form.UNCLEAR)) {
      return TOO_OLD;
    }
    if (form.job.at(0) == 255 && used.at(1) != 0 && used.at(7) == 0 || differs(used, 1, 7) || differs(used, 7, 12)) {
      return REUSED;
    }
    return Map.of(0, SPENT, 5, SPENT, 3, CALLED_OFF, 4, FAILED).getOrDefault(used.at(0), REFUSED);
  }

  private boolean differs(Bytes used, int from, int to) {
    return used.at(from) != 0 && form.job.at(from) != 0 && !used.slice(from, to).equals(form.job.slice(from, to));
  }

  private int refusal() {
    List<Integer> looks = claims.stream()
        .filter(Claim::isId)
        .map(id -> echo(cluster.shardOf(id.name()), Form.tag(3, nonce, List.of(id), form.job)))
        .map(echo -> echo == null ? UNPROVED : echo.answer())
        .toList();
    List<Integer> ofLegs = legs.keySet().stream().map(requests::get).filter(Objects::nonNull).map(Echo::answer).toList();
    // A try that is busy says that its ids are unused, and the agent could leave out a look that says otherwise.
    boolean unused = looks.stream().allMatch(answer -> answer == DONE) || !cluster.busyShowsLooks();
    var busy = form.kind == Form.Kind.TRY && unused ? BUSY : turn.size() > 0 ? List.of(2) : List.of();
    return looks.stream().filter(ABOUT_IDS::contains).findFirst()
        .or(ofLegs.stream().filter((hasMemo ? ABOUT_IDS : ON_DATES)::contains)::findFirst)
        .or(ofLegs.stream().filter(answer -> REFUSALS.contains(answer) || busy.contains(answer))::findFirst)
        .orElse(UNPROVED);
  }

  /** Across shards, a Get or an Apply that only reads some record must have held all its locks at one moment, unless it is refused. */
  private int judgeJob(Map<Integer, Bytes> writes) {
    if (!spansShards()) {
      return judge(nonce, writes);
    }
    List<Bytes> certificates = Arrays.stream(grants).map(grant -> grant.place().certificate()).toList();
    Bytes moment = Bytes.hash(nonce, join(certificates)).slice(0, 16); // nobody knew it before all were certified
    int answer = judge(moment, writes);
    if (answer != DONE || writes.size() == claims.size() || plan != null && plan.verdict() != Plan.DONE) {
      return answer;
    }
    return legs.keySet().stream().allMatch(shard -> commitAnswer(shard, moment, writes) == 0) ? DONE : UNPROVED;
  }

  private int judge(Bytes own, Map<Integer, Bytes> writes) {
    if (IntStream.range(0, claims.size()).allMatch(at -> endsWith(at, writes))) {
      saved = writes;
      return DONE;
    }
    int answer = commitAnswer(legs.firstKey(), own, writes);
    return REFUSALS.contains(answer) ? answer : UNPROVED;
  }

  /** Returns -1 if the leg's commit has no echo. */
  private int commitAnswer(int shard, Bytes own, Map<Integer, Bytes> writes) {
    List<Integer> leg = legs.get(shard);
    var share = new TreeMap<Integer, Bytes>();
    for (int n = 0; n < leg.size(); n++) {
      if (writes.containsKey(leg.get(n))) {
        share.put(n, writes.get(leg.get(n)));
      }
    }
    Echo echo = echo(shard, Form.commitTag(own, share));
    return echo != null && echo.request().equals(requests.get(shard).request()) ? echo.answer() : -1;
  }

  private boolean endsWith(int at, Map<Integer, Bytes> writes) {
    if (ends[at] == null) {
      return false;
    }
    Entry grant = grants[at].entry(), end = ends[at].entry();
    if (!writes.containsKey(at)) {
      return end.kind == Entry.RELEASED || end.kind == Entry.READ;
    }
    return (end.kind == Entry.WRITTEN || end.kind == Entry.APPLIED) && end.version == grant.before.versionAfterWrite()
        && end.content.equals(Entry.contentHash(grant.name, writes.get(at)));
  }
}

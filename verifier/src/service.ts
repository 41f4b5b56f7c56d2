// Witnesses' statements of service, and what a majority of them agrees on.
import type { Cluster } from "./cluster.js";
import { firstBreak, hex, must, type Reader, within } from "./reader.js";

const lastSecond = 2 ** 33;

export function readSeconds(r: Reader, last = lastSecond) {
  const from = Number(within(r.i64(), 0, last));
  return { from, to: Number(within(r.i64(), from + 1, last)) };
}

/** Unix milliseconds. */
export type Millis = { from: number; to: number };

function readMillis(r: Reader, unit: number): Millis {
  const { from, to } = readSeconds(r, (lastSecond * 1000) / unit);
  return { from: from * unit, to: to * unit };
}

const fineBit = 0x8000;

export function readService(r: Reader) {
  const statement = r.signed(() => {
    const marked = r.u16();
    const unit = marked & fineBit ? 1 : 1000;
    return {
      shard: marked & ~fineBit,
      set: r.u32(),
      witness: r.u8(),
      begun: r.i64(),
      spans: r.list(() => ({ ...readMillis(r, unit), heard: r.u16(), served: r.flag(), leader: r.u8() })),
      convictions: r.list(() => ({ accusation: r.take(43), seen: Number(within(r.i64(), 0, lastSecond - 1)) })),
    };
  });
  must(!firstBreak(statement.spans, (a, b) => a.to <= b.from), "malformed", "a statement's spans are out of order");
  return statement;
}
type Service = ReturnType<typeof readService>;
type Word = Service["spans"][number] & { witness: number };

const fileOf = (cluster: Cluster, s: Service) => cluster.at(BigInt(s.set) << 32n);

/** Checks the statements. It returns the unserved time of every shard, and when majorities first had each accusation. */
export function judge(cluster: Cluster, statements: Service[]) {
  const juries = new Map<string, Service[]>();
  for (const s of statements) {
    const signed = fileOf(cluster, s).witnessSigned(s.shard, s.witness, "service", s.signature, s.encoded);
    must(signed, "unsigned", "a statement of service is not signed by its witness");
    const jury = juries.get(`${s.shard}/${s.set}`) ?? [];
    jury.push(s);
    juries.set(`${s.shard}/${s.set}`, jury);
  }
  const outages: (Millis & { key: string })[] = [];
  const convictions = new Map<string, number>();
  const undated = new Map<string, number>();
  for (const jury of juries.values()) {
    const any = jury[0] as Service;
    const file = fileOf(cluster, any);
    const quorum = file.quorum(any.shard);
    for (const [during, said] of unserved(jury)) {
      if (meet(said, quorum)) outages.push({ ...during, key: agreedLeader(file, said, quorum) });
    }
    for (const { accusation, seen, dated } of convicted(jury, file, any.shard)) {
      const first = dated ? convictions : undated;
      first.set(accusation, Math.min(seen, first.get(accusation) ?? seen));
    }
  }
  for (const accusation of convictions.keys()) undated.delete(accusation);
  return { outages, convictions, undated };
}

/** Yields the unserved spans that hold between each two times at which any begins or ends. */
function* unserved(jury: Service[]): Generator<[Millis, Word[]]> {
  const words = jury.flatMap(({ spans, witness }) => spans.filter((p) => !p.served).map((p) => ({ ...p, witness })));
  const edges = [...new Set(words.flatMap((w) => [w.from, w.to]))].sort((a, b) => a - b);
  words.sort((a, b) => b.from - a.from);
  let open: Word[] = [];
  for (const [i, from] of edges.entries()) {
    open = open.filter((w) => w.to > from);
    while (words.at(-1)?.from === from) open.push(words.pop() as Word);
    if (open.length > 0) yield [{ from, to: edges[i + 1] as number }, open];
  }
}

/** Whether a quorum of those who speak all heard each other. */
function meet(said: Word[], quorum: number): boolean {
  const heard = new Map<number, number>();
  for (const w of said) heard.set(w.witness, (heard.get(w.witness) ?? 0) | w.heard);
  const hears = (a: number, b: number) => ((heard.get(a) ?? 0) >> b) % 2 === 1;
  const enough = (needed: number, among: number[]): boolean =>
    needed === 0 ||
    (among.length >= needed &&
      among.some((a) =>
        enough(
          needed - 1,
          among.filter((b) => b > a && hears(a, b) && hears(b, a)),
        ),
      ));
  return enough(quorum, [...heard.keys()]);
}

function agreedLeader(file: Cluster, said: Word[], quorum: number): string {
  const votes = (n: number) => new Set(said.filter((w) => w.leader === n).map((w) => w.witness)).size;
  const node = file.coordinators.find((_, n) => votes(n) >= quorum);
  return node ? hex(node.key) : "";
}

const seenTogether = 60;

/** From these rules on, witnesses agree on a conviction's date, and so may still date it under a later set. */
const agreedDates = 6;

/** The set is the upper half of the epoch, which follows the charge and the shard. */
const setOf = (accusation: Buffer) => accusation.readUInt32BE(3);

/** Yields an accusation each time that a quorum have seen it. It is dated if a quorum of its own set's witnesses did so together. */
function* convicted(jury: Service[], file: Cluster, shard: number) {
  const sightings = new Map<string, Map<number, number>>();
  const all = jury.flatMap(({ convictions, witness, set }) => convictions.map((c) => ({ ...c, witness, set })));
  for (const { accusation, seen, witness, set } of all.sort((a, b) => a.seen - b.seen)) {
    const latest = (sightings.get(hex(accusation)) ?? new Map<number, number>()).set(witness, seen);
    sightings.set(hex(accusation), latest);
    const ownSet = setOf(accusation);
    const earlier = ownSet < set ? file.sets.get(BigInt(ownSet)) : undefined;
    const own = ownSet === set ? file : earlier && earlier.rules >= agreedDates ? earlier : undefined;
    const isOwn = (n: number) => own?.shards[shard]?.some(({ key }) => file.shards[shard]?.[n]?.key.equals(key));
    const together = [...latest].filter(([n, t]) => isOwn(n) && seen - t <= seenTogether);
    const dated = own !== undefined && together.length >= own.quorum(shard);
    if (dated || latest.size >= file.quorum(shard)) yield { accusation: hex(accusation), seen, dated };
  }
}

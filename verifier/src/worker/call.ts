// Works out what proofs say about one call. Nothing else that the agent says counts.
import type { Cluster } from "../cluster.js";
import { sha256 } from "../crypto.js";
import { applied, checkItem, shows, valueHash, versionAfter } from "../lock.js";
import { peekMagic } from "../peek.js";
import { proofMagic } from "../proof.js";
import { counted, int, must } from "../reader.js";
import { certified, type Echo, type Seen, type Shown, type Sight } from "./clippings.js";
import {
  type Claim,
  calledOff,
  commitTag,
  encodeChange,
  exclusive,
  type Form,
  isID,
  maxCommit,
  requireRoom,
  type Step,
  tagOf,
  unclear,
  type Writes,
  withEnding,
} from "./form.js";
import { answerOfUsedID, answers, type Found, type Result, runPlan, unwritten } from "./plan.js";
import type { Trust } from "./trust.js";

const [released, written, read] = [4, 5, 7];
// An answer counts only if all that decides it is in the echo's tag. An agent can bring any other about at will.
const ended = [8, 9, 14, 15];
const onDates = [16, 17];
const aboutIDs = [...ended, 10, ...onDates];
const refusals = [4, 12, 13, 19, 21, 22, 23, 24];
const busy = [2, 5];
/** From these rules on, an agent shows a look at each id beside a try that is busy. */
const busyShowsLooks = 6;

/** A claim, with the entries that have granted and closed it. */
type Ticket = Claim & { at: number; grant?: Seen; end?: Seen };
type Leg = { shard: number; tickets: Ticket[]; echo?: Echo };

/** A call, and what it has been shown. After Behind the same proof may be checked again. */
export class Checked {
  /** What an Apply or a commit has written. */
  result: Result = { verdict: answers.done, writes: new Map() };
  readonly #tickets: Ticket[];
  /** The lowest shard comes first. */
  readonly #legs: Leg[] = [];
  #echoes: Echo[] | undefined;
  #sight: Sight | undefined;
  /** Whether the tag of its only leg's echo has the memo. */
  #hasMemo = false;
  #answer: number = answers.unproved;

  constructor(
    private readonly trust: Trust,
    public form: Form,
    readonly nonce: Buffer,
  ) {
    this.#tickets = form.claims.map(({ name, mode, issued }, at) => {
      return { name, mode, issued, at, grant: undefined, end: undefined };
    });
    for (const ticket of this.#tickets) {
      const shard = this.#cluster.shardOf(ticket.name);
      const leg = this.#legs.find((leg) => leg.shard === shard);
      if (leg) leg.tickets.push(ticket);
      else this.#legs.push({ shard, tickets: [ticket], echo: undefined });
    }
    this.#legs.sort((a, b) => a.shard - b.shard);
  }

  get #cluster(): Cluster {
    return this.trust.files[0] as Cluster;
  }

  get spansShards(): boolean {
    return this.#legs.length > 1;
  }

  /** Whether it keeps the turn that it was given. One across shards or with long values has none. */
  get inTurn(): boolean {
    return this.form.turn !== undefined && !this.spansShards;
  }

  /** Returns done, unproved or a refusal. Done means that all is granted, and that an Apply has its result. */
  check(then: readonly Cluster[], proof: Buffer): number {
    this.#answer = this.#check(then, proof);
    return this.#answer;
  }

  /**
   * Whether a job has run though the one before it in its line had not ended. Both must have been checked.
   * A session's operations run in the order of their numbers, and only a job that ends at once gives the turn on.
   */
  passed(before: Checked): boolean {
    const [own, earlier, id] = [this.#legs[0]?.echo, before.#legs[0]?.echo, before.#tickets[0]?.grant];
    if (!this.inTurn || !this.form.turn?.readUInt32BE(8) || own?.answer !== 0) return false;
    const inOrder = earlier?.shard === own.shard && earlier.session === own.session && earlier.op < own.op;
    const atOnce = !id || id.item.kind === read || id.item.kind === applied;
    const hasEnded = before.#answer === answers.done ? before.result.writes.size > 0 : ended.includes(before.#answer);
    return !(inOrder && atOnce && hasEnded);
  }

  #check(then: readonly Cluster[], proof: Buffer): number {
    if (this.form.peek) return this.#checkPeek(then, proof);
    this.#take(then, proof);
    const used = this.#tickets.find((t) => isID(t) && t.grant && shows(t.grant.item).version > 0n);
    if (used) return answerOfUsedID(used.grant?.content?.value, this.form.job);
    if (this.#tickets.some((t) => !t.grant)) return this.#refusal();
    if (!this.form.applies) return this.form.passes && this.spansShards ? this.#judgeJob(new Map()) : answers.done;
    this.result = runPlan(this.form, this.granted());
    const { verdict, writes } = this.result;
    if ([...writes.values()].reduce((sum, value) => sum + (value?.length ?? 0), 0) > maxCommit) return answers.tooLarge;
    const answer = writes.size > 0 || verdict === answers.done ? this.#judgeJob(writes) : answers.done;
    return answer === answers.done && this.form.memo === unclear ? answers.tooOld : answer;
  }

  /** Returns what a Commit, MarkDone or MarkFailed must write. It fails with **invalid** or **too-large**. */
  writesOf(method: string, given: Step[]): Writes {
    const ids = this.#tickets.filter(isID);
    const fits = method === "Commit" ? ids.length < this.#tickets.length : ids.length > 0;
    must(fits, "invalid", "commit needs a record, and markDone and markFailed need an id");
    const memo = withEnding(method === "MarkFailed" ? 4 : given.length > 0 ? 0 : 5, this.form.job);
    const writes: Writes = new Map(ids.map(({ at }) => [at, memo]));
    const records = this.#tickets.filter((t) => t.mode === exclusive && !isID(t));
    const writable = new Map(records.map((t) => [t.name.toString("latin1"), t]));
    for (const { name, value } of given) {
      const key = name.toString("latin1");
      const ticket = writable.get(key);
      const why = `"${name.subarray(0, 300)}" is written twice, or the grant does not hold it exclusively`;
      must(ticket && writable.delete(key), "invalid", why);
      if (value || ticket.grant?.content?.value) writes.set(ticket.at, value);
    }
    requireRoom(this.#tickets, given);
    return writes;
  }

  /**
   * Is check for the end of a granted Acquire, which has a new nonce.
   * Done means that every shard has saved its share of the writes, and that what was only read was still held.
   */
  checkCommit(then: readonly Cluster[], proof: Buffer, nonce: Buffer, writes: Writes): number {
    this.#take(then, proof);
    const answer = this.#judge(nonce, writes);
    if (answer !== answers.done) return answer;
    // The ends alone could be those of a commit that the agent made early.
    const reading = this.#legs.filter((leg) => leg.tickets.some(({ at }) => !writes.has(at)));
    if (reading.some((leg) => this.#commitAnswer(leg, nonce, writes) !== 0)) return answers.unproved;
    this.result = { verdict: answer, writes };
    return answer;
  }

  /** Returns each claim's record as it was granted. */
  granted(): Found[] {
    if (this.#sight) return [{ version: this.#sight.version, token: 0n, value: this.#sight.value }];
    return this.#tickets.map(({ grant }) => {
      const { item, content } = grant as Seen;
      return {
        version: shows(item).version || unwritten + shows(item).floor,
        token: item.ticket,
        value: content?.value,
      };
    });
  }

  /** Returns each record as the call has left it, by its name in latin1. */
  left(): Map<string, Found> {
    const [granted, { writes }] = [this.granted(), this.result];
    return new Map(
      this.#tickets.map(({ name, at, end }) => {
        const found = granted[at] as Found;
        const now =
          end && writes.has(at) ? { ...found, version: end.item.after.version, value: writes.get(at) } : found;
        return [name.toString("latin1"), now];
      }),
    );
  }

  /** Returns what `lockledger verify` checks: a peek's sight, or the grants and the ends of a call that is done. */
  proofFile(): Buffer {
    if (this.#sight)
      return Buffer.concat([Buffer.from(peekMagic), this.#cluster.id, this.#shown(this.#sight, [], false)]);
    const { writes } = this.result;
    const entries = this.#tickets.flatMap(({ name, at, grant, end }) => {
      if (!grant) return [];
      const value = writes.has(at) ? writes.get(at) : grant.content?.value;
      const optional = value ? [Buffer.of(1), counted(value)] : [Buffer.of(0)];
      const ends = end && end !== grant && end.item.after.content.equals(contentHash(name, value));
      const first = this.#shown(grant, grant.item.kind === applied ? optional : []);
      return ends ? [first, this.#shown(end, [counted(name), ...optional])] : [first];
    });
    return Buffer.concat([Buffer.from(proofMagic), this.#cluster.id, int(4, entries.length), ...entries]);
  }

  #shown({ encoded, path, place, batch }: Shown, rest: Buffer[], keepsSignature = true): Buffer {
    const [{ header }, certified] = [batch, Buffer.from(batch.encoded)];
    // No check has needed the leader's signature. A file with a garbled one is refused, and one with a blank is not.
    if (!keepsSignature || !this.#cluster.signed(header.leader, "header", header.signature, header.encoded))
      certified.fill(0, header.encoded.length, header.encoded.length + 64);
    return Buffer.concat([encoded, ...rest, path, place, certified]);
  }

  /** The sight with the highest version counts, unless its pin's home may have decided before the call began. */
  #checkPeek(then: readonly Cluster[], proof: Buffer): number {
    const { echoes, sights, entries } = certified(this.trust, then, proof);
    const tagFor = (kind: number, asked: Buffer) => sha256(Buffer.of(kind), this.nonce, asked).subarray(0, 16);
    const [{ shard }, tag] = [this.#legs[0] as Leg, tagFor(5, counted((this.#tickets[0] as Ticket).name))];
    const own = entries.length === 0 && sights.every((sight) => sight.shard === shard && sight.tag.equals(tag));
    must(own, "call", "it has an item that the call did not ask for");
    this.#echoes = echoes;
    const last = sights.sort((a, b) => Number((a.version % unwritten) - (b.version % unwritten))).at(-1);
    const stands = ({ home }: Sight) =>
      !home ||
      this.#echo(home.readUInt16BE(), tagFor(6, home))?.answer === busy[0] ||
      sights.some((other) => !other.home?.equals(home)); // the later of two pins came after the call began
    if (last && stands(last)) {
      this.#sight = last;
      return answers.done;
    }
    const refused = echoes.find(
      (echo) => echo.shard === shard && echo.tag.equals(tag) && refusals.includes(echo.answer),
    );
    return refused?.answer ?? answers.unproved;
  }

  #take(then: readonly Cluster[], proof: Buffer): void {
    const { echoes, sights, entries } = certified(this.trust, then, proof);
    must(sights.length === 0, "call", "it has a sight that the call did not ask for");
    const isFirst = !this.#echoes;
    this.#echoes = [...(this.#echoes ?? []), ...echoes];
    if (isFirst) this.#findRequests();
    // A call-off of an id that may have been forgotten goes on to save it as unclear.
    if (isFirst && this.form.job === calledOff && !this.#legs[0]?.echo) {
      this.form = { ...this.form, memo: unclear };
      this.#findRequests();
    }
    for (const seen of entries) this.#takeEntry(seen);
  }

  #findRequests(): void {
    const { applies, claims, memo, job, turn } = this.form;
    for (const leg of this.#legs) {
      const plan = applies && !this.spansShards && [int(2, claims.length), ...claims.map(encodeChange), memo];
      leg.echo = plan ? this.#echo(leg.shard, tagOf(2, this.nonce, claims, plan, turn)) : undefined;
      this.#hasMemo = leg.echo !== undefined;
      // An Apply may run as an acquire and a commit, but would then keep no turn, nor be told "forgotten".
      if (job !== calledOff && !this.inTurn) leg.echo ??= this.#echo(leg.shard, tagOf(1, this.nonce, leg.tickets));
    }
  }

  #echo(shard: number, tag: Buffer): Echo | undefined {
    return this.#echoes?.find((echo) => echo.shard === shard && echo.tag.equals(tag));
  }

  #takeEntry(seen: Seen): void {
    const [{ item, content }, why] = [seen, "it has an entry that the call did not ask for"];
    const ticket = this.#legs.find((leg) => leg.echo?.request === seen.request)?.tickets[item.claim];
    const passes = item.kind === read || item.kind === applied;
    must(ticket?.mode === item.mode, "call", why);
    if (content) {
      must(!ticket.grant && content.name.equals(ticket.name) && (this.form.passes || !passes), "call", why);
      checkItem(item, content);
      ticket.grant = seen;
    } else {
      const closes = item.kind === released || item.kind === written;
      must(closes && ticket.grant?.item.ticket === item.ticket && !ticket.end, "call", why);
    }
    if (passes || !content) ticket.end = seen;
  }

  #refusal(): number {
    const { job, noWait } = this.form;
    const look = (id: Claim) => this.#echo(this.#cluster.shardOf(id.name), tagOf(3, this.nonce, [id], [job]));
    const looks = this.#tickets.filter(isID).map((id) => look(id)?.answer ?? 0);
    const legs = this.#legs.map((leg) => leg.echo?.answer ?? 0);
    // A try that is busy says that its ids are unused, and the agent could leave out a look that says otherwise.
    const mayBeBusy =
      noWait && (looks.every((answer) => answer === answers.done) || this.#cluster.rules < busyShowsLooks);
    const isBusy = (answer: number) => (mayBeBusy && busy.includes(answer)) || (this.inTurn && answer === busy[0]);
    return (
      looks.find((answer) => aboutIDs.includes(answer)) ??
      legs.find((answer) => (this.#hasMemo ? aboutIDs : onDates).includes(answer)) ??
      legs.find((answer) => refusals.includes(answer) || isBusy(answer)) ??
      answers.unproved
    );
  }

  /** Across shards, a Get or an Apply that only reads some record must have held all its locks at one moment. */
  #judgeJob(writes: Writes): number {
    if (!this.spansShards) return this.#judge(this.nonce, writes);
    const certificates = this.#tickets.map(({ grant }) => (grant as Seen).batch.certificate.encoded);
    // Nobody could know this before every grant was certified.
    const moment = sha256(this.nonce, Buffer.concat(certificates)).subarray(0, 16);
    const answer = this.#judge(moment, writes);
    if (answer !== answers.done || writes.size === this.#tickets.length) return answer;
    if (this.result.verdict !== answers.done) return answer; // a refusal rests on one record's value alone
    return this.#legs.every((leg) => this.#commitAnswer(leg, moment, writes) === 0) ? answer : answers.unproved;
  }

  #judge(nonce: Buffer, writes: Writes): number {
    if (this.#tickets.every((ticket) => endsWith(ticket, writes))) return answers.done;
    const answer = this.#commitAnswer(this.#legs[0] as Leg, nonce, writes) ?? answers.unproved;
    return refusals.includes(answer) ? answer : answers.unproved;
  }

  #commitAnswer(leg: Leg, nonce: Buffer, writes: Writes): number | undefined {
    const own = [...leg.tickets.entries()].filter(([, { at }]) => writes.has(at));
    const shares = own.map(([place, { at }]): [number, Buffer | undefined] => [place, writes.get(at)]);
    const echo = this.#echo(leg.shard, commitTag(nonce, shares));
    return echo && echo.request === leg.echo?.request ? echo.answer : undefined;
  }
}

const contentHash = (name: Buffer, value: Buffer | undefined) => sha256(valueHash({ name, value }), name);

function endsWith({ name, at, grant, end }: Ticket, writes: Writes): boolean {
  if (!grant || !end) return false;
  const { kind, after } = end.item;
  if (!writes.has(at)) return kind === released || kind === read;
  const isNext = after.version === versionAfter(shows(grant.item));
  return (kind === written || kind === applied) && isNext && after.content.equals(contentHash(name, writes.get(at)));
}

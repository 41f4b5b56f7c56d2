// A record's statement, and whether any line may be missing from it.
import { createHash } from "node:crypto";
import { type Cluster, timeOf } from "../cluster.js";
import { shownIn } from "../proof.js";
import { hex, must, type Reader } from "../reader.js";
import { certifiedFrom, checkLine, follows, isFirst, type Line, readLine, readName, sentBy } from "./line.js";
import { commitFields, decodeLine, field, linesOf, stamp, valueFields } from "./text.js";

export const statementStart = '{"format":"lockledger/2/statement",';

const clocksAgree = 100_000_000n;

const readHead = (r: Reader) => ({ id: r.hash(), name: readName(r), from: r.i64(), to: r.i64(), read: r.bytes() });
type Head = ReturnType<typeof readHead>;

function sayHead({ id, name, from, to }: Head): string {
  const period = (from ? `"from":"${stamp(from)}",` : "") + (to ? `"to":"${stamp(to)}",` : "");
  return `${statementStart}"cluster":"${hex(id)}",${field("name", name)}${period}`;
}

/** What the lines so far show. */
class Run {
  last: Line | undefined;
  lines = 0;
  opens = false;
  until = 0n;
  leaps: string[] = [];
  borderline = 0;
  misdated = 0;

  constructor(
    readonly cluster: Cluster,
    readonly head: Head,
  ) {}

  endsBy = (time: bigint) => this.head.to !== 0n && time >= this.head.to;
  has = (line: Line) => line.latest >= this.head.from && !this.endsBy(line.earliest);
  say = (line: Line) => `{${commitFields(line)}${valueFields(line)},${this.has(line) ? "" : '"outside":true,'}`;

  reach(time: bigint): void {
    if (time > this.until) this.until = time;
  }

  add(line: Line): void {
    must(line.name.equals(this.head.name), "record", "a line is of another record");
    checkLine(this.cluster, line);
    const [before, after] = [sentBy(line) < this.head.from, this.endsBy(certifiedFrom(line))];
    if (!this.last) this.opens = isFirst(line) || (before && !this.has(line));
    else if (follows(this.last, line) && !before) this.leaps.push(String(line.version));
    this.last = line;
    if (after) this.reach(certifiedFrom(line));
    if (line.earliest > sentBy(line) + clocksAgree) this.misdated++;
    if (this.has(line)) this.lines++;
    else if (!before && !after) this.borderline++;
  }

  /** A read shows that no line is missing up to then, unless it has a later version. */
  addRead(proof: Buffer): void {
    const { content, item, later, header, certificate } = shownIn(this.cluster, proof);
    must(content.name.equals(this.head.name), "record", "its closing read is of another record");
    const { version, floor } = item.after;
    if (later.length > 0 || certificate.epoch !== header.epoch) return;
    if (!this.last && version === 0n && floor === 0n) this.opens = true;
    else if (!this.last || version === 0n || version > this.last.version) return;
    this.reach(timeOf(certificate));
  }

  get shows() {
    const { head, lines, opens, until, leaps, borderline, misdated } = this;
    const unproved = [...(opens ? [] : ["start"]), ...(until !== 0n && until >= head.to ? [] : ["end"])];
    const [from, to, completeUntil] = [head.from, head.to, until].map((time) => (time ? stamp(time) : null));
    return { name: hex(head.name), from, to, lines, unproved, completeUntil, leaps, borderline, misdated };
  }
}

/** Returns what the statement proves, or refuses it. */
export function checkStatement(cluster: Cluster, input: Buffer) {
  const [lines, sum] = [linesOf(input), createHash("sha256")];
  let run: Run | undefined;
  for (const line of lines) {
    if (!run) {
      run = new Run(cluster, decodeLine(line, readHead, sayHead));
      must(run.head.id.equals(cluster.id), "cluster", "the statement is from another cluster");
    } else if (line.toString("latin1", 0, 9) === '{"lines":') {
      const end = `{"lines":${run.lines},"sha256":"${sum.digest("hex")}"}`;
      must(line.toString() === end && lines.next().done, "text", "a line has been added, removed or changed");
      if (run.head.read.length > 0) run.addRead(run.head.read);
      return run.shows;
    } else {
      run.add(decodeLine(line, readLine, run.say));
    }
    sum.update(line).update("\n");
  }
  must(false, "malformed", "the statement is cut short");
}
export type Statement = ReturnType<typeof checkStatement>;

// A claim against the provider, and its figures by day and coordinator.
import type { Cluster } from "./cluster.js";
import { zeroHash } from "./crypto.js";
import { decode, firstBreak, hex, must, type Reader, within } from "./reader.js";
import { readClientRole } from "./role.js";
import { judge, type Millis, readSeconds, readService } from "./service.js";

export const claimMagic = "lockledger/2/claim\n";

const perDay = 86_400;

function readReplies(r: Reader) {
  const count = () => within(r.u64(), 0, 2 ** 40 - 1);
  return { day: r.u32(), key: hex(r.key()), requests: count(), late: count(), lateApart: count(), unknown: count() };
}

function readClaim(r: Reader) {
  const claim = r.signed(() => {
    r.literal(claimMagic);
    return {
      id: r.hash(),
      period: readSeconds(r),
      replyTime: within(r.i64(), 1, Infinity),
      without: r.list(() => hex(r.key())),
      runs: r.list(() => ({ shard: r.u16(), first: r.u64(), last: r.u64(), seconds: readSeconds(r) })),
      replies: r.list(readReplies),
      statements: r.list(readService),
      signer: r.optional(() => ({ key: r.key(), role: readClientRole(r), enrolment: r.sig() })),
    };
  });
  for (const { day, requests, late, lateApart, unknown } of claim.replies) {
    must(late + lateApart + unknown <= requests, "malformed", "it has more replies than requests");
    const inPeriod = day * perDay < claim.period.to && (day + 1) * perDay > claim.period.from;
    must(inPeriod, "malformed", "a day is outside the period");
  }
  const disorder = firstBreak(claim.replies, (a, b) => a.day < b.day || (a.day === b.day && a.key < b.key));
  must(!disorder, "malformed", "its replies are out of order");
  return claim;
}

class Sum {
  unserved: Millis[] = [];
  convictions = 0;
  counts = { requests: 0n, late: 0n, lateApart: 0n, unknown: 0n };

  get figures() {
    let [unservedMs, end] = [0, 0];
    for (const { from, to } of this.unserved.sort((a, b) => a.from - b.from)) {
      unservedMs += Math.max(0, to - Math.max(from, end));
      end = Math.max(end, to);
    }
    const { requests, late, lateApart, unknown } = this.counts;
    const counts = { requests: `${requests}`, late: `${late}`, lateApart: `${lateApart}`, unknown: `${unknown}` };
    return { unservedSeconds: Math.floor(unservedMs / 1000), unservedMs, convictions: this.convictions, ...counts };
  }
}

const timeOf = (second: number) => new Date(second * 1000).toISOString().replace(".000", "");

/** Returns what the claim shows, or refuses it. */
export function checkClaim(cluster: Cluster, input: Buffer) {
  const claim = decode(input, readClaim);
  const { period, signer, signature, encoded } = claim;
  must(claim.id.equals(cluster.id), "cluster", "the claim is from another cluster");
  const { outages, convictions, undated } = judge(cluster, claim.statements);
  const line = [...cluster.sets.values()].sort((a, b) => b.version - a.version);
  const sealed = signer
    ? cluster.signed(signer.key, "claim", signature, encoded) &&
      line.some((file) => file.enrolled(signer.key, signer.role, signer.enrolment))
    : signature.equals(Buffer.concat([cluster.digest("claim", encoded), zeroHash]));
  must(sealed, "unsigned", "it has been changed since it was made, or its signer is not enrolled");
  const nameOf = (key: string) => line.flatMap((file) => file.coordinators).find((n) => hex(n.key) === key)?.name;
  const known = claim.runs.every((r) => r.shard < cluster.shards.length) && claim.replies.every((r) => nameOf(r.key));
  must(known, "stranger", "the cluster has no such coordinator or shard");

  const all = new Sum();
  const days = new Map<string, { day: string; coordinator: string; sum: Sum }>();
  const sumsAt = (second: number, key: string) => {
    const [day, coordinator] = [timeOf(second).slice(0, 10), nameOf(key) ?? ""];
    const row = days.get(`${day} ${coordinator} ${key}`) ?? { day, coordinator, sum: new Sum() };
    days.set(`${day} ${coordinator} ${key}`, row);
    return [all, row.sum];
  };
  for (const replies of claim.replies) {
    for (const { counts } of sumsAt(replies.day * perDay, replies.key)) {
      for (const name of ["requests", "late", "lateApart", "unknown"] as const) counts[name] += replies[name];
    }
  }
  for (const outage of outages) {
    const end = Math.min(outage.to, period.to * 1000);
    for (let from = Math.max(outage.from, period.from * 1000); from < end; ) {
      const to = Math.min(end, from - (from % (perDay * 1000)) + perDay * 1000);
      for (const sum of sumsAt(Math.floor(from / 1000), outage.key)) sum.unserved.push({ from, to });
      from = to;
    }
  }
  const inPeriod = (times: Map<string, number>) => [...times].filter(([, t]) => period.from <= t && t < period.to);
  const idOf = ([accusation]: [string, number]) =>
    hex(cluster.digest("accusation", Buffer.from(accusation, "hex")).subarray(0, 8));
  for (const [accusation, seen] of inPeriod(convictions)) {
    for (const sum of sumsAt(seen, accusation.slice(-64))) sum.convictions++;
  }
  return {
    from: timeOf(period.from),
    to: timeOf(period.to),
    replyTimeMs: Number(claim.replyTime) / 1e6,
    signer: signer ? hex(signer.key) : "",
    without: claim.without,
    ...all.figures,
    convicted: inPeriod(convictions).map(idOf),
    undated: inPeriod(undated).map(idOf),
    days: [...days].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, { sum, ...row }]) => ({ ...row, ...sum.figures })),
  };
}
export type Claim = ReturnType<typeof checkClaim>;

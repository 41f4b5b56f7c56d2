// The way to agents on the network, which are not believed.

import { randomBytes } from "node:crypto";
import type { Socket } from "node:net";
import { resolve } from "node:path";
import { connect, type TLSSocket } from "node:tls";
import { Certificate } from "./certificate.js";
import { type Checked, isRefusal, openProfile, type Profile, type Step } from "./checks.js";
import { AgentError, OutOfTurn, proved } from "./errors.js";
import { type Bytes, type Step as Given, invalid } from "./fields.js";
import { hearsay } from "./hearsay.js";
import { checkJob, checkStatement } from "./past.js";
import { type Exchange, type Route, withoutProof } from "./route.js";
import { type Call, Elsewhere, type Hold, type Stream } from "./stream.js";
import { type Found, failure, handOver, kinds, type Proved, type Request } from "./wire.js";

/** Agents on the network, each as HOST:PORT, and the directory of the worker's profile. */
export interface Agents {
  agents?: string[];
  profile?: string;
}

const [unproved, done, refused, calledOff] = [0, 1, 9, 14];
const lastCondition = 5;
const denials = [4, 21, 22];
const errors: Record<number, [code: string, message: string, reason?: string]> = {
  2: ["failed_precondition", "a record is busy", "busy"],
  4: ["permission_denied", "the agent's role forbids it, or it has been evicted or revoked"],
  5: ["failed_precondition", "a record is busy", "busy"],
  8: ["already_exists", "a job with this id has been committed"],
  9: ["failed_precondition", "a condition has refused the job with this id", "condition"],
  10: ["invalid_argument", "this id has been used for another job", "id-reused"],
  12: ["resource_exhausted", "the request is too large"],
  13: ["out_of_range", "the shard is full"],
  14: ["failed_precondition", "the job has been called off", "called-off"],
  15: ["failed_precondition", "the job has been marked as failed", "job-failed"],
  16: ["deadline_exceeded", "the job is older than all that the cluster remembers", "too-old"],
  17: ["out_of_range", "the job's date is over a minute ahead", "too-early"],
  19: ["unavailable", "the cluster is frozen", "frozen"],
  21: ["permission_denied", "a name is outside the agent's prefixes"],
  22: ["permission_denied", "the agent's credential has expired"],
  23: ["out_of_range", "the shard has no room for an id"],
  24: ["out_of_range", "the shard has no room for an id without a date"],
};
const verdicts: Record<number, string> = {
  3: "has no value",
  4: "is at another version",
  5: "would be left below its floor",
  6: "is not a decimal 64-bit integer",
  7: "would overflow 64 bits",
};
const doubting = withoutProof(hearsay);

/** Reaches any of several agents with TLS. */
export class Network implements Route {
  readonly key: string;
  readonly token = "";
  readonly canMove = true;
  readonly dials: (() => Socket)[];
  readonly #dir: string;
  #profile: Profile | undefined;
  #certificate: Certificate | undefined;

  constructor(agents: string[], dir: string) {
    this.#dir = resolve(dir);
    this.key = JSON.stringify([agents, this.#dir]);
    const listed = [...new Set(agents.map((agent) => agent.trim()).filter(Boolean))];
    const shuffled = (listed.length > 0 ? listed : [""]).map((agent) => ({ at: addressOf(agent), by: Math.random() }));
    this.dials = shuffled.sort((a, b) => a.by - b.by).map(({ at }) => this.#dial.bind(this, at));
  }

  get profile(): Profile {
    this.#profile ??= openProfile(this.#dir);
    return this.#profile;
  }

  open(): void {
    this.#profile ??= openProfile(this.#dir);
    this.#certificate = new Certificate(this.#dir);
  }

  #dial(at: { host: string; port: number }): Socket {
    // admit takes the place of the check of host names.
    return connect({ ...at, secureContext: this.#certificate?.context, rejectUnauthorized: false }).setNoDelay();
  }

  async admit(stream: Stream, socket: Socket): Promise<void> {
    const certificate = (socket as TLSSocket).getPeerCertificate().raw;
    for (stream.peer = this.profile.keyOfAgent(certificate); !stream.peer; ) {
      // Only a later file may name its owner.
      await this.follow(stream, 0).catch((cause) => {
        throw new Error("its certificate is not from this cluster's owner", { cause });
      });
      stream.peer = this.profile.keyOfAgent(certificate);
    }
  }

  knownRules(): number {
    return this.profile.knownRules;
  }

  refusal({ code, message }: AgentError): AgentError {
    return new AgentError(code === "permission_denied" ? code : "unavailable", `its Hello is refused: ${message}`);
  }

  identity(): unknown {
    return this.#certificate?.context;
  }

  exchange(request: Request, hold: Hold | undefined): Exchange {
    if (request.kind === kinds.Other) {
      return this.#checking(request);
    }
    try {
      return ["Release", "Renew", "Stamp"].includes(request.method) ? doubting : new Proving(this, request, hold);
    } catch (error) {
      if (!isRefusal(error)) {
        throw error;
      }
      throw error.failure === "too-large"
        ? new AgentError("resource_exhausted", error.message)
        : invalid(error.message);
    }
  }

  #checking({ method, asked }: Request): Exchange {
    const check = { Statement: checkStatement, Job: checkJob }[method];
    if (method !== "WatchRecord" && !(check && (asked as { proof?: boolean }).proof)) {
      throw new AgentError("unimplemented", `${method} has no proof, so it needs an agent on this machine`);
    }
    const outcome = async (stream: Stream, call: Call, body: Buffer) => {
      const reply = await doubting.outcome(stream, call, body);
      try {
        await this.checked(stream, () => check?.(this.profile, asked as never, reply as never));
      } catch (error) {
        stream.retired = true;
        const why = `the agent at ${stream.address} has given no true answer: ${(error as Error).message}`;
        throw new Elsewhere(new AgentError("unavailable", why));
      }
      return check ? reply : {}; // that a value has changed is only a hint
    };
    return { nonce: "", outcome };
  }

  /** Runs a check, and follows the hand-overs that it needs. */
  async checked<T>(stream: Stream, check: () => T): Promise<T> {
    for (;;) {
      try {
        return check();
      } catch (error) {
        if (!isRefusal(error) || error.shard === undefined) {
          throw error;
        }
        await this.follow(stream, error.shard);
      }
    }
  }

  /** Takes one step towards a later cluster file in a shard. */
  async follow(stream: Stream, shard: number): Promise<void> {
    const trusted = this.profile.setIn(shard);
    const call = stream.submit(handOver(shard, trusted), undefined);
    const body = await call.answer().catch((error) => {
      throw error instanceof Elsewhere ? error.error : error;
    });
    if (this.profile.setIn(shard) !== trusted) {
      return; // another call has taken that step
    }
    if (call.failed) {
      throw new AgentError("unavailable", "it cites a later cluster file, and shows no hand-over");
    }
    try {
      await this.profile.follow(shard, body);
    } catch (error) {
      if (!isRefusal(error) || error.shard === undefined) {
        throw error;
      }
      await this.follow(stream, error.shard);
    }
  }
}

let unusedRandom = Buffer.alloc(0);

/** Each call of randomBytes costs as much as a few hashes, however short. */
function newNonce(): Buffer {
  const random = unusedRandom.length > 0 ? unusedRandom : randomBytes(4096);
  unusedRandom = random.subarray(16);
  return random.subarray(0, 16);
}

/** One try of a call, whose outcome only its proof decides. */
class Proving implements Exchange, Proved {
  readonly #nonce = newNonce();
  readonly nonce = this.#nonce.toString("latin1");
  served = false;
  #answered: [Stream, Buffer] | undefined;
  readonly #checked: Checked;
  readonly #check: (proof: Buffer) => number;

  constructor(
    private readonly network: Network,
    { method, locks, fields, turn }: Request,
    hold: Hold | undefined,
  ) {
    const then = network.profile.trust.files;
    if (hold?.checks) {
      this.#checked = hold.checks;
      const writes = this.#checked.writesOf(method, fields.writes?.map(stepOf) ?? []);
      this.#check = (proof) => this.#checked.checkCommit(then, proof, this.#nonce, writes);
      return;
    }
    const asked = {
      method,
      locks: locks.map(({ mode, name }) => ({ mode, name: bufferOf(name) })),
      changes: fields.changes?.map(stepOf),
      once: optional(fields.once),
      issued: fields.issued,
      noWait: fields.noWait,
      label: optional(fields.label),
      turn: optional(turn?.encoded),
      peek: fields.peek,
    };
    this.#checked = network.profile.begin(asked, this.#nonce);
    if (turn?.place && !this.#checked.inTurn) {
      throw new AgentError("failed_precondition", "it must wait for the job before it", { reason: "busy" });
    }
    this.#check = (proof) => this.#checked.check(then, proof);
  }

  async outcome(stream: Stream, call: Call, body: Buffer): Promise<object> {
    try {
      return await this.#proved(stream, call, body);
    } catch (error) {
      stream.discard(call.hold); // it was granted falsely, or a failure has left it open
      throw error;
    }
  }

  async #proved(stream: Stream, call: Call, body: Buffer): Promise<object> {
    const [{ request }, checked] = [call, this.#checked];
    let said: { error?: AgentError; proof: Buffer };
    let answer: number;
    try {
      said = call.failed ? failure(body) : { proof: body.subarray(request.kind === kinds.Acquire ? 4 : 0) };
      answer = await this.network.checked(stream, () => this.#check(said.proof));
    } catch (error) {
      const lied = error instanceof RangeError || (isRefusal(error) && !["file", "later"].includes(error.failure));
      throw await this.#leave(stream, call, (error as Error).message, lied ? body : undefined);
    }
    this.served = answer !== unproved && !denials.includes(answer) && !(said.error && answer === done);
    if (said.error && (answer === unproved || (answer === done && !request.writes))) {
      throw hearsay(said.error, call);
    }
    if (answer === unproved) {
      const lie = request.writes && checked.spansShards ? undefined : body; // a shard that is down gives no proof
      throw await this.#leave(stream, call, "it says that the call is done, and its proof does not show that", lie);
    }
    if (request.turn) {
      [request.proved, this.#answered] = [this, [stream, body]];
    }
    if (request.kind === kinds.CallOff && [done, refused, calledOff].includes(answer)) {
      return {}; // whatever the agent says of earlier runs, since the worker looks for those itself
    }
    if (answer !== done) {
      const [code, message, reason] = errors[answer] as (typeof errors)[number];
      const error = new AgentError(code, message, { reason });
      proved.add(error);
      throw error;
    }
    const { verdict, stoppedBy } = checked.result;
    if (verdict !== done) {
      const why = `${JSON.stringify(`${stoppedBy}`)} ${verdicts[verdict]}`;
      throw verdict <= lastCondition
        ? new AgentError("failed_precondition", why, { reason: "condition" })
        : invalid(why);
    }
    if (call.hold) {
      call.hold.checks = checked;
    }
    const left = checked.left();
    const records = request.records(request.locks.map(({ name }) => left.get(name) as Found));
    return request.fields.proof ? { records, proof: checked.proofFile().toString("base64") } : { records };
  }

  async checkTurn(before: this): Promise<void> {
    if (this.#answered && this.#checked.passed(before.#checked)) {
      const [stream, body] = this.#answered;
      throw new OutOfTurn("unknown", await this.#accuse(stream, "it has run a job of a batch out of its turn", body));
    }
  }

  async #leave(stream: Stream, call: Call, what: string, lie: Buffer | undefined): Promise<AgentError | Elsewhere> {
    const why = await this.#accuse(stream, what, lie);
    return call.request.writes ? new AgentError("unknown", why) : new Elsewhere(new AgentError("unavailable", why));
  }

  /** Sends later calls to another agent, and keeps the evidence of a lie. Returns what to tell the caller. */
  async #accuse(stream: Stream, what: string, lie: Buffer | undefined): Promise<string> {
    [stream.retired, stream.shunned] = [true, lie !== undefined];
    let why = `the agent at ${stream.address} has given no true answer: ${what}`;
    if (lie && stream.peer) {
      why += `; ${await this.network.profile.report(stream.peer, this.#checked, this.#nonce, lie)}`;
      process.emitWarning(`lockledger: ${why}`);
    }
    return why;
  }
}

const bufferOf = (bytes: Bytes) => Buffer.from(bytes, "latin1");
const optional = (bytes: Bytes | undefined) => (bytes === undefined ? undefined : bufferOf(bytes));
const stepOf = (step: Given): Step => ({ ...step, name: bufferOf(step.name), value: optional(step.value) });

function addressOf(agent: string): { host: string; port: number } {
  const [, bracketed, host = bracketed, port] = /^(?:\[([^[\]]+)\]|([^[\]:]+)):(\d{1,5})$/.exec(agent) ?? [];
  if (!host || !(Number(port) > 0 && Number(port) < 65_536)) {
    throw new TypeError(`an agent's address must be HOST:PORT, and not ${JSON.stringify(agent)}`);
  }
  return { host, port: Number(port) };
}

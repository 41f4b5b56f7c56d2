// One connection to an agent, with its calls and grants.

import { randomBytes } from "node:crypto";
import type { Socket } from "node:net";
import type { Checked } from "./checks.js";
import { recently } from "./clock.js";
import { AgentError } from "./errors.js";
import type { Bytes } from "./fields.js";
import type { Route } from "./route.js";
import { failure, hello, kinds, message, Request, u16 } from "./wire.js";

/**
 * A connection that has been quiet for longer may be dead without showing it, and a write into it would have an unknown
 * outcome although it never arrived. So a Stamp goes first. A busy worker's is never that quiet.
 */
const freshMs = 20;
/** Ticks are counted, since time also passes while this process is too busy to listen. */
const [tickMs, silentTicks, briefTicks] = [500, 6, 10];
/** So much of each promise counts, since a time daemon can slow this clock, or speed the agent's, by a twelfth. */
const believed = 0.9;
const [headSize, maxAnswer, helloNumber] = [9, 2 ** 31, 1];
/**
 * So many new calls may be ahead of a renewal, commit or release. A Stamp's answer shows that the agent has read them,
 * and this process the answers before it. To count calls until their own answers would count those that wait for locks.
 */
const windowSize = 512;
/** An agent on the network refuses requests while so many bytes of them wait, which leaves a write's outcome unknown. */
const maxUnderWay = 32 << 20;
/** These take no signal from their callers. */
const brief = [kinds.Release, kinds.HandOver];
const release = new Request("Release", {});

/** A call has ended with `error`, and can safely be made again on another stream. */
export class Elsewhere {
  constructor(readonly error: AgentError) {}
}

/** An open grant. */
export interface Hold {
  readonly stream: Stream;
  readonly number: number;
  readonly name: string;
  /** When the agent's promise runs out. */
  until: number;
  /** That is not believed until it has been renewed. */
  stale: boolean;
  /** Its Acquire. */
  readonly asked: Request;
  /** Set once it is over: whether that is a loss, and not its own caller's doing. */
  lost?: boolean;
  readonly onEnd: (() => void)[];
  /** What its proof has shown, if the agent is not believed. */
  checks?: Checked;
}

/** A call under way. */
export class Call {
  /** When it was sent, or zero. */
  sent = 0;
  /** Its part of the bytes under way, once it has left the line. */
  weight = 0;
  ticks = 0;
  failed = false;
  /** Nobody waits if it is not set. */
  waiter: { resolve(body: Buffer): void; reject(error: AgentError | Elsewhere): void } | undefined;

  constructor(
    readonly request: Request,
    readonly number: number,
    readonly body: Bytes,
    public hold: Hold | undefined,
  ) {}

  /** Returns the body of the agent's answer. It fails with an AgentError or Elsewhere. */
  answer(): Promise<Buffer> {
    return new Promise((resolve, reject) => {
      this.waiter = { resolve, reject };
    });
  }

  /**
   * Whether it is sent even if its caller gives up: a release, or an ending that keeps an id from reuse.
   * A job of `update` may be repeated, so its commit is not among them.
   */
  get insists(): boolean {
    const [{ kind }, asked] = [this.request, this.hold?.asked.fields];
    return kind === kinds.Commit
      ? asked?.once !== undefined && !asked.repeatable
      : [kinds.Release, kinds.MarkDone, kinds.MarkFailed].includes(kind);
  }

  /** Returns its error if no answer comes. */
  unanswered(why: unknown, cause = why): AgentError {
    const message = `${this.sent ? "no reply from" : "cannot reach"} the agent: ${why}`;
    return new AgentError(this.sent && this.request.writes ? "unknown" : "unavailable", message, { cause });
  }
}

/** Sends all the calls of one turn of the event loop in one write. It keeps the program running only while any wait. */
export class Stream {
  /** New calls go to another. */
  retired = false;
  /** And they stay away, since it has lied or got nothing done. */
  shunned = false;
  admitted = false;
  /** Where the agent is, and its key, if it has shown one. */
  address = "";
  peer: Buffer | undefined;
  readonly #identity: unknown;
  readonly #name = randomBytes(5).toString("base64url");
  readonly #calls = new Map<number, Call>();
  readonly #holds = new Map<number, Hold>();
  readonly #ticker = setInterval(() => this.#tick(), tickMs).unref();
  /** Calls about grants, and those that have left the line. */
  #outbox: Call[] = [];
  /** New calls that wait for room. */
  readonly #line: Call[] = [];
  #flushIsDue = false;
  #room = windowSize;
  #underWay = 0;
  /** A Stamp's number, and the room that its answer gives back. */
  #marker = 0;
  #marked = 0;
  #number = helloNumber;
  /** Nothing else is sent until this Hello or Stamp is answered. */
  #probe = helloNumber;
  #greeted = false;
  #heard = 0;
  #quietTicks = 0;
  /** What has come of the next message, and how many more bytes it needs at least. */
  #inbox: Buffer[] = [];
  #missing = 0;

  constructor(
    private readonly socket: Socket,
    private readonly route: Route,
    private readonly holdsByName: Map<string, Hold>,
  ) {
    this.#identity = route.identity?.();
    socket.on("data", (data) => {
      socket.cork(); // a write to TLS can bring the next data at once, in the middle of these
      this.#read(data);
      socket.uncork();
    });
    socket.on("error", (error: NodeJS.ErrnoException) => {
      const refused = !this.#greeted && /ALERT_.*CERTIFICATE/.test(error.code ?? "");
      this.#end(refused ? new AgentError("permission_denied", error.message) : error, refused);
    });
    socket.on("end", () => this.#end(new Error("it has closed the connection")));
    socket.write(message(kinds.Hello, this.#probe, hello(route.token, route.knownRules?.())), "latin1");
  }

  /** Starts a call. */
  submit(request: Request, hold: Hold | undefined, nonce: Bytes = ""): Call {
    const body = request.encode(nonce, hold?.number);
    const call = new Call(request, this.#nextNumber(), body, hold);
    this.#calls.set(call.number, call);
    this.socket.ref();
    if (request.kind === kinds.Release) {
      this.#forget(hold, false); // its holder is told before the locks can pass on
    }
    if (this.socket.destroyed) {
      setImmediate(() => this.#end(new Error("the stream is closed")));
    } else if (request.kind === kinds.HandOver) {
      this.#sendAtOnce(call); // the agent may be admitted only after it
    } else {
      this.#queue(call);
    }
    return call;
  }

  #sendAtOnce(call: Call): void {
    if (!call.sent && this.awaits(call)) {
      call.sent = recently();
      this.socket.write(message(call.request.kind, call.number, call.body), "latin1");
    }
  }

  #queue(call: Call): void {
    (call.hold ? this.#outbox : this.#line).push(call);
    this.#flushSoon();
  }

  #remove(call: Call): void {
    this.#calls.delete(call.number);
    this.#underWay -= call.weight;
    if (this.#line.length > 0 && this.#room > 0) {
      this.#flushSoon();
    }
  }

  #flushSoon(): void {
    if (!this.#flushIsDue) {
      this.#flushIsDue = true;
      setImmediate(() => this.#flush());
    }
  }

  /** Whether the call is still without its answer. */
  awaits(call: Call): boolean {
    return this.#calls.get(call.number) === call;
  }

  /** Gives a call up. A grant that it has had, or still gets, is released. */
  abandon(call: Call): void {
    call.waiter = undefined;
    if (!this.awaits(call)) {
      this.discard(call.request.kind === kinds.Acquire ? call.hold : undefined);
    } else if (call.insists) {
      // In their order, and at once, since the program may be about to end.
      for (const queued of this.#outbox.filter(({ hold }) => hold === call.hold)) {
        this.#sendAtOnce(queued);
      }
    } else if (!call.sent) {
      this.#remove(call);
    } else if (!call.hold) {
      this.socket.write(message(kinds.Cancel, call.number, ""), "latin1");
    }
  }

  /** Releases a grant that nobody will use. */
  discard(hold: Hold | undefined): void {
    if (hold && hold.lost === undefined) {
      this.submit(release, hold);
    }
  }

  #nextNumber(): number {
    do {
      this.#number = Math.max(this.#number % 0x3fff_ffff, helloNumber) + 1; // V8 keeps such numbers without a box
    } while (this.#calls.has(this.#number) || this.#holds.has(this.#number));
    return this.#number;
  }

  /** Moves a new call to the outbox, if there is room for it. */
  #takeRoom(call: Call): boolean {
    const weight = call.body.length + 128 * (2 + call.request.locks.length); // for itself, an id and each record
    const isTooMuch = this.route.canMove && this.#underWay > 0 && this.#underWay + weight > maxUnderWay;
    if (this.#room === 0 || isTooMuch) {
      return false;
    }
    call.weight = weight;
    this.#underWay += weight;
    this.#room--;
    this.#outbox.push(call);
    return true;
  }

  #flush(probed = false): void {
    this.#flushIsDue = false;
    if (this.#probe || this.socket.destroyed) {
      return;
    }
    const staying = this.#line.findIndex((call) => this.awaits(call) && !this.#takeRoom(call));
    this.#line.splice(0, staying < 0 ? this.#line.length : staying);
    const calls = this.#outbox.filter((call) => this.#calls.has(call.number) && !call.sent);
    if (!probed && recently() - this.#heard > freshMs && calls.some((call) => call.request.writes)) {
      this.#sendProbe();
      return;
    }
    this.#outbox = [];
    let bytes = "";
    const sent = recently();
    for (const call of calls) {
      call.sent = sent;
      bytes += message(call.request.kind, call.number, call.body);
      if (bytes.length > 1 << 20) {
        this.socket.write(bytes, "latin1"); // a string's length has a limit
        bytes = "";
      }
    }
    if (!this.#marker && this.#room <= windowSize / 2) {
      [this.#marker, this.#marked] = [this.#nextNumber(), windowSize - this.#room];
      bytes += message(kinds.Stamp, this.#marker, u16(0));
    }
    this.socket.write(bytes, "latin1");
  }

  #resume(): void {
    [this.#probe, this.admitted] = [0, true];
    this.#flush(true);
  }

  #sendProbe(): void {
    if (!this.#probe) {
      this.#probe = this.#nextNumber();
      this.socket.write(message(kinds.Stamp, this.#probe, u16(0)), "latin1");
    }
  }

  #read(data: Buffer): void {
    this.#heard = recently();
    if (this.admitted) {
      this.#quietTicks = 0; // a stranger could hold the calls for ever with a byte now and then
    }
    this.#inbox.push(data);
    this.#missing -= data.length;
    if (this.#missing > 0) {
      return;
    }
    const bytes = this.#inbox.length > 1 ? Buffer.concat(this.#inbox) : data;
    let at = 0;
    try {
      for (this.#missing = 0; !this.socket.destroyed && bytes.length - at >= headSize; ) {
        const length = bytes.readUInt32BE(at);
        if (!this.#greeted && bytes.toString("latin1", 0, 5) === "HTTP/") {
          throw new Error("it has no stream, so upgrade it to 0.6.0 or later");
        }
        if (length < 5 || length > maxAnswer) {
          throw new RangeError(`a message of ${length} bytes`);
        }
        const end = at + 4 + length;
        if (end > bytes.length) {
          this.#missing = end - bytes.length;
          break;
        }
        this.#receive(bytes.readUInt8(at + 4), bytes.readUInt32BE(at + 5), bytes.subarray(at + headSize, end));
        at = end;
      }
    } catch (error) {
      this.#end(error);
    }
    this.#inbox = at < bytes.length ? [bytes.subarray(at)] : [];
    if (this.#calls.size === 0) {
      this.socket.unref();
    }
  }

  #receive(kind: number, number: number, body: Buffer): void {
    if (kind === kinds.Done || kind === kinds.Failed) {
      const call = this.#calls.get(number);
      if (call) {
        call.failed = kind === kinds.Failed;
        this.#answer(call, body);
      } else if (number === this.#probe && number > helloNumber) {
        this.#resume();
      } else if (number === this.#marker && number !== 0) {
        [this.#marker, this.#room] = [0, this.#room + this.#marked];
        this.#flush();
      } else if (number === helloNumber && kind === kinds.Done && !this.#greeted) {
        [this.#greeted, this.#quietTicks] = [true, 0];
        this.address = `${this.socket.remoteAddress}:${this.socket.remotePort}`;
        Promise.resolve(this.route.admit?.(this, this.socket)).then(
          () => this.#resume(),
          (error) => this.#end(error),
        );
      } else if (kind === kinds.Failed) {
        const said = failure(body).error;
        this.#end(this.route.refusal?.(said) ?? said, !this.#greeted);
      }
    } else if (kind === kinds.Lost) {
      this.#forget(this.#holds.get(number), true);
    } else if (kind === kinds.Stopping) {
      this.retired = true;
    }
  }

  #answer(call: Call, body: Buffer): void {
    const { number, hold, failed, request } = call;
    if (!call.sent) {
      throw new Error("it answers a call that has not been sent");
    }
    this.#quietTicks = 0;
    if (request.kind === kinds.Acquire && !failed) {
      const validMs = believed * body.readUInt32BE();
      call.hold = {
        stream: this,
        number,
        name: this.#name + number,
        until: call.sent + validMs,
        // The promise includes the wait, by the agent's clock. Over a long one, the clocks drift past its margin.
        stale: this.#heard - call.sent > validMs / 3,
        asked: request,
        lost: undefined,
        onEnd: [],
        checks: undefined,
      };
      this.#holds.set(number, call.hold);
      this.holdsByName.set(call.hold.name, call.hold);
    } else if (hold && request.kind === kinds.Renew) {
      if (!failed) {
        hold.until = Math.max(hold.stale ? 0 : hold.until, call.sent + believed * body.readUInt32BE());
        hold.stale = false;
      }
    } else if (hold && !(failed && ["invalid_argument", "resource_exhausted"].includes(failure(body).error.code))) {
      this.#forget(hold, false);
    }
    this.#remove(call);
    if (call.waiter) {
      call.waiter.resolve(body);
    } else {
      this.abandon(call);
    }
  }

  #forget(hold: Hold | undefined, lost: boolean): void {
    if (hold && hold.lost === undefined) {
      hold.lost = lost;
      this.#holds.delete(hold.number);
      this.holdsByName.delete(hold.name);
      for (const tell of hold.onEnd) {
        tell();
      }
    }
  }

  #tick(): void {
    this.retired ||= this.route.identity?.() !== this.#identity;
    let awaited = false;
    for (const call of this.#calls.values()) {
      if (brief.includes(call.request.kind) && ++call.ticks >= briefTicks) {
        this.#fail(call, call.unanswered("it is overdue"));
      }
      awaited ||= call.waiter !== undefined;
    }
    if (!awaited) {
      this.socket.unref();
    }
    this.#quietTicks = this.#calls.size > 0 && this.route.canMove ? this.#quietTicks + 1 : 0;
    if (this.#quietTicks > 1) {
      this.#sendProbe();
    }
    if (this.#quietTicks >= silentTicks) {
      this.#leave();
    } else if (this.retired && this.#calls.size + this.#holds.size === 0) {
      this.#end(new Error("the stream is closed"));
    }
  }

  /** Gives up on a silent agent, but not on what it has promised. */
  #leave(): void {
    this.retired = true;
    const silent = new Error("it is silent");
    if (![...this.#holds.values()].some((hold) => hold.until > recently())) {
      this.#end(silent);
    }
    for (const call of this.#calls.values()) {
      if (call.waiter && !call.hold) {
        this.#fail(call, call.unanswered(silent));
        this.abandon(call);
      }
    }
  }

  #fail(call: Call, error: AgentError): void {
    call.waiter?.reject(call.hold || error.code === "unknown" ? error : new Elsewhere(error));
    call.waiter = undefined;
  }

  #end(why: unknown, isRefusal = false): void {
    this.retired = true;
    clearInterval(this.#ticker);
    this.socket.destroy();
    for (const call of this.#calls.values()) {
      this.#fail(call, isRefusal ? (why as AgentError) : call.unanswered(why));
    }
    this.#calls.clear();
    for (const hold of this.#holds.values()) {
      this.#forget(hold, true);
    }
  }
}

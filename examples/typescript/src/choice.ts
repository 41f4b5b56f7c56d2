// Which agent gets a worker's new calls. See journal/choosing-an-agent.md.

import type { Socket } from "node:net";
import { recently } from "./clock.js";
import { AgentError } from "./errors.js";
import type { Route } from "./route.js";
import { type Hold, Stream } from "./stream.js";

export const times = { returnAfterMs: 60_000 };
const [firstDoubtMs, longestDoubtMs, shunForMs] = [2000, 60_000, 3_600_000];

interface Dialled {
  stream: Stream;
  at: number;
}

/** Takes the agents in their route's order, and goes back to an earlier one when it can. */
export class Choice {
  /** Each agent, until then. */
  readonly #shunned: number[];
  #current: Dialled | undefined;
  /** Is dialled beside the calls. */
  #trial: Dialled | undefined;
  #returnAt = 0;
  #failingSince = 0;
  #doubtMs = firstDoubtMs;

  constructor(
    private readonly route: Route,
    private readonly holds: Map<string, Hold>,
  ) {
    this.#shunned = route.dials.map(() => 0);
  }

  /** Returns the one for new calls. */
  stream(): Stream {
    const [current, trial] = [this.#current, this.#trial];
    if (trial?.stream.admitted && !trial.stream.retired) {
      return this.#take(trial);
    }
    if (!current || current.stream.retired) {
      return this.#take(this.#dial(((current?.at ?? -1) + 1) % this.#shunned.length));
    }
    if (current.at > 0 && recently() >= this.#returnAt) {
      this.#planReturn();
      const better = this.#shunned.flatMap((until, at) => (at < current.at && until <= recently() ? [at] : []));
      const at = better[Math.floor(Math.random() * better.length)];
      this.#trial = at === undefined ? undefined : this.#dial(at);
    }
    return current.stream;
  }

  /** Is told how each request has ended. It leaves an agent at which all fail, whatever that says of them. */
  note(stream: Stream, served: boolean): void {
    if (stream !== this.#current?.stream || this.#shunned.length === 1) {
      return;
    }
    if (served) {
      [this.#failingSince, this.#doubtMs] = [0, firstDoubtMs];
    } else if (!this.#failingSince) {
      this.#failingSince = recently();
    } else if (recently() - this.#failingSince > this.#doubtMs && !stream.retired) {
      stream.retired = stream.shunned = true;
      this.#doubtMs = Math.min(2 * this.#doubtMs, longestDoubtMs); // all agents may fail alike
    }
  }

  #dial(at: number): Dialled {
    let socket: Socket;
    try {
      socket = (this.route.dials[at] as () => Socket)();
    } catch (cause) {
      throw new AgentError("unavailable", `cannot reach the agent: ${cause}`, { cause });
    }
    return { stream: new Stream(socket, this.route, this.holds), at };
  }

  #take(next: Dialled): Stream {
    const old = this.#current;
    if (old) {
      old.stream.retired = true;
    }
    if (old?.stream.shunned) {
      this.#shunned[old.at] = recently() + shunForMs;
    }
    [this.#current, this.#failingSince] = [next, 0];
    this.#planReturn();
    return next.stream;
  }

  #planReturn(): void {
    if (this.#trial && this.#trial !== this.#current) {
      this.#trial.stream.retired = true;
    }
    [this.#trial, this.#returnAt] = [undefined, recently() + times.returnAfterMs * (0.5 + Math.random())];
  }
}

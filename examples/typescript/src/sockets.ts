// Decides which call may have a socket.
//
// Each call takes an open file. If calls that wait took them all, no holder could commit, and they would wait for ever.
// So a call gets a socket only while the calls use less than its share of the files that the process has left for them.

import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Turn } from "./turns.js";

/** How much of those files the calls may already use when another starts. */
export const shares = {
  /** It names the same record as an open call, and would probably wait behind that anyway. */
  queued: 1 / 2,
  /** A grant is safe without its Watch, which only brings news sooner. */
  watch: 5 / 8,
  /** It starts another job, and must leave room for the calls of those that run. */
  acquire: 3 / 4,
  /** Any other call that may wait, such as a read that a holder's job makes. */
  waiter: 7 / 8,
  /** It has noWait, so it must not wait here either, and is soon answered. */
  try: 15 / 16,
  /** It renews or ends a grant. */
  holder: 1,
};

/** The limit on open files, which Node raises as it starts. Only Linux shows it, and macOS allows at least 10,240. */
const limit =
  process.platform === "linux"
    ? Number(/^Max open files +(\d+)/m.exec(readFileSync("/proc/self/limits", "utf8"))?.[1])
    : 10_240;

let calls = 0;
/** The calls that have room, but may not have opened their socket yet. */
const connecting = new Set<object>();
/** How many calls name each record. */
const named = new Map<string, number>();
/**
 * Likewise, but without the records that writers share. A writer seldom waits for one of those, and the holder that it
 * does wait for may have to read it.
 */
const readsWait = new Map<string, number>();

/**
 * Runs call once there is room for its socket. The call reports when it has opened that.
 * Without room it asks again after ever longer pauses, since nothing announces that the process has closed a file.
 */
export async function withRoom<T>(
  turn: Turn,
  signal: AbortSignal | undefined,
  call: (opened: () => void) => Promise<T>,
): Promise<T> {
  try {
    // A call that has room leaves its lines at once, so that it makes no other busy.
    if (turn.ahead()) {
      await turn.come(signal);
    }
    return await inTurn(turn, signal, call);
  } finally {
    turn.leave();
  }
}

async function inTurn<T>(
  turn: Turn,
  signal: AbortSignal | undefined,
  call: (opened: () => void) => Promise<T>,
): Promise<T> {
  const names = turn.noWait ? [] : [...turn.claims.keys()];
  const written = names.filter((name) => turn.claims.get(name));
  const reads = written.length === 0;
  const count = (step: number) => {
    calls += step;
    tally(named, names, step);
    tally(readsWait, reads ? names : written, step);
  };
  for (let longest = 10; ; longest = turn.share === shares.holder ? longest : Math.min(2 * longest, 1000)) {
    signal?.throwIfAborted();
    const share = names.some((name) => (reads ? readsWait : named).has(name)) ? shares.queued : turn.share;
    if (hasRoom(turn.noWait ? shares.try : share)) {
      turn.leave();
      const ticket = {};
      connecting.add(ticket);
      count(1);
      try {
        return await call(() => connecting.delete(ticket));
      } catch (error) {
        // A call that got no file has sent nothing, and can wait for another's.
        if ((error as NodeJS.ErrnoException).code !== "EMFILE" || calls === 1) {
          throw error;
        }
      } finally {
        connecting.delete(ticket);
        count(-1);
      }
    }
    await sleep(Math.random() * longest, undefined, { signal });
  }
}

function hasRoom(share: number): boolean {
  return calls === 0 || calls < share * (limit - otherFiles());
}

function tally(counts: Map<string, number>, names: string[], step: number): void {
  for (const name of names) {
    counts.set(name, (counts.get(name) ?? 0) + step);
    if (counts.get(name) === 0) {
      counts.delete(name);
    }
  }
}

let counted = { files: 0, until: 0 };

/** Returns how many files the rest of the process has open. Counting takes time, so a count serves for a while. */
function otherFiles(): number {
  if (performance.now() >= counted.until) {
    try {
      const open = readdirSync(process.platform === "linux" ? "/proc/self/fd" : "/dev/fd").length - 1; // less its own
      counted = { files: open - (calls - connecting.size), until: performance.now() + 50 + open / 10 };
    } catch (error) {
      return (error as NodeJS.ErrnoException).code === "EMFILE" ? limit : 0; // Windows has neither list nor limit
    }
  }
  return counted.files;
}

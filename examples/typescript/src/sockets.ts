// Decides which call may have a socket.
//
// Each call takes an open file. If calls that wait took them all, no holder could commit, and they would wait for ever.
// So a call gets a socket only while the calls use less than its share of the files that the process has left for them.

import { closeSync, openSync, readFileSync } from "node:fs";
import { devNull } from "node:os";

/** How much of those files the calls may already use when another starts. */
export const shares = {
  /** It names the same record as an open call, and would probably wait behind that anyway. */
  queued: 1 / 2,
  /** A grant is safe without its Watch, which only brings news sooner. */
  watch: 3 / 4,
  /** Any other call that may wait, such as a read that a holder's job makes. */
  waiter: 7 / 8,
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
let connecting = 0;
/** How many calls name each record. */
const named = new Map<string, number>();

/** Room for one socket. */
export interface Room {
  /** Notes that the socket is open. */
  opened(): void;
  /** Notes that it is closed, or will never be opened. */
  free(): void;
}

/** Returns room for a call's socket, or undefined if the call must wait for others to end. */
export function tryRoom(share: number, names: string[]): Room | undefined {
  const allowed = names.some((name) => named.has(name)) ? shares.queued : share;
  if (calls > 0 && calls >= allowed * (calls + freeFiles())) {
    return undefined;
  }
  const count = (step: number) => {
    calls += step;
    for (const name of names) {
      named.set(name, (named.get(name) ?? 0) + step);
      if (named.get(name) === 0) {
        named.delete(name);
      }
    }
  };
  let pending = 1;
  const opened = () => {
    connecting -= pending;
    pending = 0;
  };
  connecting++;
  count(1);
  return {
    opened,
    free() {
      opened();
      count(-1);
    },
  };
}

function freeFiles(): number {
  try {
    // The kernel gives out the lowest free descriptor, so at least that many files are open.
    const lowest = openSync(devNull, "r");
    closeSync(lowest);
    return limit - Math.max(lowest + connecting, calls);
  } catch {
    return 0;
  }
}

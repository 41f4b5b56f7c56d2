"""Measures how many grants a second Python workers get, flat out. Use it on a cluster that is made for that.

Nine jobs in ten lock one account shared and release it. The others move money between two. A grant is one record.
It finds its agent by LOCKLEDGER_PROFILE and LOCKLEDGER_AGENTS, and ends by checking each account that it has changed.
"""

import argparse
import asyncio
import multiprocessing
import random
import sys
import time
import uuid
from collections import Counter
from dataclasses import dataclass, field

from lockledger import Agent, AsyncAgent, AsyncGrant

VALUE_SIZE, BATCH, SKEW = 128, 256, 0.6


@dataclass
class Tally:
    """What one process has done."""

    grants: int = 0
    seconds: float = 0
    processor: float = 0
    transfer_times: list[float] = field(default_factory=list)
    moved: Counter[str] = field(default_factory=Counter)


def text_of(balance: int) -> str:
    return str(balance).rjust(VALUE_SIZE)


def load(prefix: str, first: int, end: int) -> None:
    Agent().apply([{"name": f"{prefix}{n}", "text": text_of(0)} for n in range(first, end)])


async def work(prefix: str, options: argparse.Namespace) -> Tally:
    agent, tally = AsyncAgent(), Tally()
    least, most = 0.5 ** (1 - SKEW), (options.records + 0.5) ** (1 - SKEW)

    def pick() -> str:
        """Picks the account of rank n in proportion to the integral of x^-SKEW from n - 0.5 to n + 0.5."""
        return f"{prefix}{int((least + random.random() * (most - least)) ** (1 / (1 - SKEW)) - 0.5)}"

    async def transfer(payer: str, payee: str) -> None:
        def move(grant: AsyncGrant) -> None:
            grant.set(payer, text_of(int(grant.text(payer) or "") - 1))
            grant.set(payee, text_of(int(grant.text(payee) or "") + 1))

        called = time.monotonic()
        await agent.update({"exclusive": [payer, payee]}, move)
        tally.transfer_times.append(time.monotonic() - called)
        tally.moved[payer] -= 1
        tally.moved[payee] += 1
        tally.grants += 2

    async def task() -> None:
        while time.monotonic() < began + options.seconds:
            if random.random() >= 0.1:
                names = list({pick() for _ in range(options.per_read)})
                async with await agent.acquire({"shared": names}) as grant:
                    for name in names:
                        int(grant.text(name) or "")
                tally.grants += len(names)
            elif (payer := pick()) != (payee := pick()):
                await transfer(payer, payee)

    began, processor = time.monotonic(), time.process_time()
    await asyncio.gather(*(task() for _ in range(options.tasks)))
    tally.seconds, tally.processor = time.monotonic() - began, time.process_time() - processor
    return tally


def run(prefix: str, options: argparse.Namespace) -> Tally:
    return asyncio.run(work(prefix, options))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--processes", type=int, default=8, help="worker processes")
    parser.add_argument("--tasks", type=int, default=300, help="jobs under way in each")
    parser.add_argument("--records", type=int, default=1_000_000, help="accounts, which it leaves behind")
    parser.add_argument("--per-read", type=int, default=1, help="accounts that a read locks in its one call")
    parser.add_argument("--seconds", type=float, default=10, help="how long it starts new jobs")
    options, prefix = parser.parse_args(), f"bench/{uuid.uuid4().hex[:8]}/"
    if min(options.processes, options.tasks, options.per_read, options.records - 1, options.seconds) <= 0:
        parser.error("it needs a process, a task, a read, two records and some time")
    with multiprocessing.Pool(options.processes) as pool:
        pool.starmap(load, [(prefix, n, min(n + BATCH, options.records)) for n in range(0, options.records, BATCH)])
        tallies = pool.starmap(run, [(prefix, options)] * options.processes, chunksize=1)

    moved: Counter[str] = Counter()
    for tally in tallies:
        moved.update(tally.moved)
    names, wrong = list(moved), 0
    while batch := names[-4096:]:
        del names[-4096:]
        wrong += sum(text != text_of(moved[name]) for name, text in zip(batch, Agent().get(batch)))
    grants, times = sum(t.grants for t in tallies), sorted(s for t in tallies for s in t.transfer_times) or [0]
    print(
        f"{grants / max(t.seconds for t in tallies):.0f} grants a second;"
        f" {1e6 * sum(t.processor for t in tallies) / max(grants, 1):.0f} µs of the workers' time for each;"
        f" a transfer's p50 {1e3 * times[len(times) // 2]:.0f} ms, p99 {1e3 * times[len(times) * 99 // 100]:.0f} ms;"
        f" {wrong} of {len(moved)} balances wrong"
    )
    sys.exit(wrong > 0)


if __name__ == "__main__":
    main()

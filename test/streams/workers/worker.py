"""The Python worker of ../README.md."""

import asyncio
import sys
from collections.abc import AsyncIterator

from lockledger import AgentError, AsyncAgent, AsyncGrant, Job, Locks

REASONS = "busy condition called-off job-failed id-reused too-old too-early may-have-run".split()
agents: dict[str, AsyncAgent] = {}
watches: dict[str, AsyncIterator[object]] = {}
grants: dict[str, tuple[AsyncGrant, str]] = {}


def job(grant: AsyncGrant, names: list[str], how: str) -> None:
    if how in ("", "half"):
        grant.set(names[0], "1")
    for name in names if how == "declines" else ():
        grant.keep(name)


async def end(grant: AsyncGrant, name: str, verb: str, cancelled: bool) -> None:
    if verb == "commit":
        grant.set(name, "1")
    if cancelled and (task := asyncio.current_task()):
        task.cancel()
    await getattr(grant, verb.replace("-", "_"))()


async def run(client: str, timeout: float, verb: str, name: str = "", other: str = "") -> str:
    if verb == "open":
        agents[client] = AsyncAgent(agents=other.split(","), profile=name)
    agent = agents[client]
    locks: Locks = {"exclusive": [name], "once": name}
    match verb:
        case "get":
            await agent.get([name], timeout)
        case "apply":
            await agent.apply([{"name": name, "add": 1}], None, 0, timeout=timeout)
        case "flood":
            await asyncio.gather(
                *(agent.apply([{"name": f"{name}/{n}", "text": "x" * 60_000}], timeout=timeout) for n in range(600))
            )
        case "call-off":
            await agent.call_off(name, 0, timeout=timeout)
        case "update":
            locks["exclusive"] += [name + "/second"] if other else []
            await agent.update(locks, lambda grant: job(grant, locks["exclusive"], other), 0.01, timeout=timeout)
        case "watch":
            await anext(watches.setdefault(client, agent.watch(name)))
        case "batch":
            jobs: list[Job] = [{"once": name + n, "changes": [{"name": n, "add": 1}]} for n in (name, other)]
            await agent.batch(jobs, 0, timeout=timeout)
        case "acquire":
            grants[client] = await agent.acquire(locks, timeout), name
        case "commit" | "mark-done" | "mark-failed":
            await end(*grants[client], verb, name == "cancelled")
        case "lost":
            return "ok" if grants[client][0].lost.is_set() else "held"
    return "ok"


async def obey(client: str, timeout_ms: str, *words: str) -> None:
    try:
        outcome = await run(client, int(timeout_ms) / 1000, *words)
    except asyncio.CancelledError:
        outcome = "unknown"
    except AgentError as error:
        known = error.reason if error.reason in REASONS else "unwritten"
        outcome = error.code if error.code in ("unknown", "already_exists") else known
    except Exception as error:
        outcome = "incomplete" if "left out" in str(error) else repr(error)
    print(client, outcome, flush=True)


async def main() -> None:
    tasks = []
    while line := await asyncio.to_thread(sys.stdin.readline):
        tasks.append(asyncio.create_task(obey(*line.split())))


asyncio.run(main())

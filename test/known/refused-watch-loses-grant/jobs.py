"""Queues 300 jobs behind a writer, lets them go together, and counts their runs."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lockledger_agent import Agent, AgentError

JOBS = 300
refused, runs = [], []


class Noting(Agent):
    def call(self, method, *rest):
        try:
            return super().call(method, *rest)
        except AgentError as error:
            if method == "Watch" and error.code == "unavailable":
                refused.append(error)
            raise


def job(i):
    def work(grant):
        runs.append(i)
        grant.lost.wait(0.5)
        grant.set(f"a/{i}", "1")

    agent.update({"shared": ["rate"], "exclusive": [f"a/{i}"]}, work)


agent = Noting("agent.sock")
writer = agent.acquire({"exclusive": ["rate"]})
with ThreadPoolExecutor(JOBS) as pool:
    jobs = [pool.submit(job, i) for i in range(JOBS)]
    time.sleep(2)
    writer.release()
failed = sum(each.exception() is not None for each in jobs)
if refused and len(runs) > JOBS:
    print(f"WRONG: {len(runs) - JOBS} healthy grants were reported lost; the agent refused {len(refused)} Watches")
    sys.exit(1)
if failed or len(runs) != JOBS:
    print(f"COULD NOT RUN: {len(runs)} runs, and {failed} jobs failed")
    sys.exit(2)
print("RIGHT: each job ran once")

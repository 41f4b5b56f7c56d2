"""Makes the calls that its standard input asks for, with the Python package. See ../puppet.go."""

import os
import queue
import sys
import threading
from typing import Any

from lockledger import Agent, AgentError, Change, Grant, Locks

agent = Agent()
lease_ms = int(os.environ["LEASE_MS"])
printing = threading.Lock()


def shown(version: object, token: object, text: str | None) -> str:
    return f"{version},{token}," + ("-" if text is None else "=" + text)


def change_of(word: str) -> Change:
    name, action, argument, floor, version, exists = word.split(",")
    change: Change = {"name": name}
    if action == "add":
        change["add"] = int(argument)
    elif action == "put":
        change["text"] = argument[1:]
    else:
        change["delete"] = True
    if floor != "-":
        change["at_least"] = int(floor)
    if version != "-":
        change["if_version"] = int(version)
    if exists == "true":
        change["if_exists"] = True
    return change


class Call:
    def __init__(self, number: str, words: list[str]) -> None:
        self.number, self.verb, self.records = number, words[0], words[4:]
        self.timeout = None if words[1] == "-" else int(words[1]) / 1000
        self.id: dict[str, Any] = {key: word for key, word in zip(("once", "issued"), words[2:4]) if word != "-"}
        self.orders: queue.SimpleQueue[list[str]] = queue.SimpleQueue()

    def say(self, *words: object) -> None:
        with printing:
            print(self.number, *words, flush=True)

    def run(self) -> None:
        try:
            self.say("ok", *self.make())
        except AgentError as error:
            self.say("error", error.code, error.reason or "-", *error.message.split())
        del calls[self.number]

    def make(self) -> list[str]:
        if self.verb == "read":
            return [shown(record.version, "-", record.text) for record in agent.read(self.records, self.timeout)]
        if self.verb == "peek":
            record = agent.peek(self.records[0], self.timeout)
            return [shown(record.version, "-", record.text)]
        if self.verb == "apply":
            changes = [change_of(word) for word in self.records]
            values = agent.apply(changes, timeout=self.timeout, **self.id)
            return [shown("-", "-", values[change["name"]]) for change in changes]
        if self.verb == "calloff":
            agent.call_off(timeout=self.timeout, **self.id)
        elif self.verb == "update":
            agent.update(self.locks(), self.job, timeout=self.timeout)
        else:
            grant = agent.acquire(self.locks(), self.timeout)
            {"commit": grant.commit, "release": grant.release, "markfailed": grant.mark_failed}[self.hold(grant)]()
        return []

    def named(self, mode: str) -> list[str]:
        return [word[1:] for word in self.records if word[0] == mode]

    def locks(self) -> Any:
        locks = Locks(exclusive=self.named("x"), shared=self.named("s"), no_wait=self.verb == "try")
        return dict(locks, hold_ms=lease_ms, lease_ms=lease_ms, **self.id)

    def job(self, grant: Grant) -> None:
        if self.hold(grant) == "fail":
            raise AgentError("mine", "the job has failed")

    def hold(self, grant: Grant) -> str:
        names = [word[1:] for word in self.records]
        self.say("held", *(shown(grant.version(name), grant.token(name), grant.text(name)) for name in names))
        while (order := self.orders.get()) == ["remaining"]:
            self.say("ok", 0 if grant.lost.is_set() else int(grant.remaining() * 1e6))
        writes = dict(word.split(",") for word in order[1:])
        for name in self.named("x") if order[0] == "commit" else []:
            if name not in writes:
                grant.keep(name)
            elif writes[name] == "-":
                grant.delete(name)
            else:
                grant.set(name, writes[name][1:])
        return order[0]


calls: dict[str, Call] = {}
for line in sys.stdin:
    number, *words = line.split()
    if number in calls:
        calls[number].orders.put(words)
    else:
        calls[number] = Call(number, words)
        threading.Thread(target=calls[number].run, daemon=True).start()

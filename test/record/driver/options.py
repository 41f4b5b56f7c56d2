"""The flags of a run."""

import argparse
import random
import re

MODES = "chaos gentle links clients gateways agents members respites witnesscuts comeback absent calm".split()
EXTRAS = "evict vouch damage clock clocks cheat lies blackout backup".split()
CHANGES = "witness,witness,majority,coordinator,resize,move,settings,owner,withdrawn"


def words(text: str) -> list[str]:
    return [word for word in text.split(",") if word]


def seconds(text: str) -> int:
    units = {"h": 3600, "m": 60, "s": 1}
    return sum(int(number) * units[unit] for number, unit in re.findall(r"(\d+)([hms])", text))


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("run", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    flag = parser.add_argument
    flag("--tools", required=True, help=argparse.SUPPRESS)
    flag("--dir", required=True, help=argparse.SUPPRESS)
    flag("--seconds", type=int, default=60, help="how long the faults go on")
    flag("--seed", type=int, default=random.randrange(10**6), help="repeats the choice of faults, roughly")
    flag("--mode", choices=MODES, default="chaos", help="which faults: see menu.py")
    flag("--extra", type=words, default="", help="more faults, any of " + ",".join(EXTRAS))
    flag("--faults", type=words, default="", help="only these of the mode's faults")
    flag("--changes", type=words, default=CHANGES, help="the kinds of change of members")
    flag("--pace", type=float, default=1, help="scales each fault's length; 14 gives outages of over 30 s")
    flag("--shards", type=int, default=1, help="the cluster's")
    flag("--witnesses", type=int, default=3, help="of each shard")
    flag("--split", type=int, default=1, help="witness processes in each site")
    flag("--coordinators", type=int, default=2, help="the cluster's")
    flag("--retention", type=seconds, default="1h", help="with 3s, deleted records and ids are forgotten in the run")
    flag("--memory", default="", help="each witness's limit, such as 160MiB; a client then fills the shards by turns")
    flag("--gateways", type=int, default=2, help="which every second client uses")
    flag("--walled", type=int, default=1, help="so many of those have no route to the nodes")
    flag("--agents", type=int, default=0, help="which every third client uses")
    flag("--languages", type=words, default="", help="a client behind agents in each of python,typescript,java")
    flag("--clients", type=int, default=6, help="processes with Go clients")
    flag("--readers", type=int, default=2, help="processes that read the feed")
    flag("--archive", action="store_true", help="keep one, and ask it about the past at the end")
    flag("--upgrade", action="store_true", help="mix this release with a stand-in for the next, and raise the rules")
    flag("--rate", type=int, default=250, help="each client's calls a second")
    flag("--lease", default="", help="every client's; by default they differ")
    flag("--nap", default="0s", help="clients from the sixth on idle for about so long between spells of work")
    flag("--load", default="", help="more flags for the clients: see load.go")
    options = parser.parse_args()
    if unknown := set(options.extra) - set(EXTRAS):
        parser.error(f"unknown extras: {sorted(unknown)}")
    if not options.agents and (options.languages or "lies" in options.extra or options.mode == "agents"):
        parser.error("that needs --agents")
    if options.upgrade and (options.languages or options.mode != "chaos"):
        parser.error("--upgrade is only for Go, and for chaos")
    return options

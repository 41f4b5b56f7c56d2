"""Posts one transfer: python3 transfer.py SOCKET ID FROM TO AMOUNT [ISSUED].

ISSUED is when the transfer was ordered, such as 2027-01-08T12:00:00Z. Give the same time with every delivery.
Without it, a delivery that comes after the cluster has forgotten the id is paid again.
"""

import sys
from datetime import datetime

from lockledger import Agent, AgentError, Change


class Refused(Exception):
    """The transfer cannot be made, and nothing is written."""


def post(agent: Agent, job: str, payer: str, payee: str, amount: int, issued: datetime | str | None = None) -> str:
    """Posts a transfer at most once, however often it is delivered. One that was refused stays refused."""
    if payer == payee or amount <= 0:
        raise Refused("a transfer needs two accounts and an amount above zero")
    debit: Change = {"name": payer, "add": -amount, "at_least": 0}
    credit: Change = {"name": payee, "add": amount, "if_exists": True}
    try:
        agent.apply([debit, credit], once=job, issued=issued)
    except AgentError as error:
        if error.code == "already_exists":
            return "already posted"
        if error.called_off:
            return "called off"
        if error.reason == "condition":
            raise Refused(error.message) from error
        raise
    return "posted"


if __name__ == "__main__":
    if len(sys.argv) not in (6, 7):
        sys.exit(__doc__)
    path, job, payer, payee, amount, *issued = sys.argv[1:]
    try:
        print(job, post(Agent(path), job, payer, payee, int(amount), *issued))
    except (AgentError, Refused, ValueError) as error:
        sys.exit(f"{job}: {error}")

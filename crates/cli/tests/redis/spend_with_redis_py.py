"""Spends from budgets through one node until its input ends, and prints the totals."""

import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import redis


def insist(client: Any, *command: Any) -> Any:
    """Repeats a command that has an id until it is answered, as a bidder should."""
    while True:
        try:
            return client.execute_command(*command)
        except redis.ResponseError as error:
            passing = isinstance(error, redis.exceptions.TryAgainError)
            if not passing and not str(error).startswith("UNKNOWN"):
                raise
        except (redis.ConnectionError, redis.TimeoutError):
            pass
        time.sleep(0.01)


def bid(client: Any, budget: int, stop: threading.Event) -> list[int]:
    amounts: list[int] = []
    while not stop.is_set():
        auction, amount = uuid.uuid4().hex, 1 + len(amounts) % 500
        applied, _ = insist(client, "HS.SPEND", f"budget:{budget}", amount, auction)
        assert applied
        insist(client, "HS.INCRBY", f"wins:{budget}", 1, auction)
        amounts.append(amount)
    return amounts


def main() -> None:
    port, budgets = map(int, sys.argv[1:])
    # One client has the default settings, and the other also a bidder's timeout.
    clients = [redis.Redis(port=port), redis.Redis(port=port, socket_timeout=0.01)]
    stop = threading.Event()
    with ThreadPoolExecutor(budgets * len(clients) * 2) as pool:
        bidders = [
            [pool.submit(bid, client, budget, stop) for client in clients * 2]
            for budget in range(budgets)
        ]
        sys.stdin.read()
        stop.set()
    for of_budget in bidders:
        amounts = [amount for bidder in of_budget for amount in bidder.result()]
        print(sum(amounts), len(amounts))


if __name__ == "__main__":
    main()

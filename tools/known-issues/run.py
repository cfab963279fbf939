#!/usr/bin/env python3
"""Runs the tests of the open bugs, each of which is expected to fail, and prints the list.

A case exits with 0 if the promise held, 1 if the bug showed and 2 if it could not be set up. This fails if a bug that always
shows has stopped showing, or if the cases, expected.toml and the README's known issues disagree. It needs root.
"""

import argparse
import os
import re
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOP = HERE.parent.parent
# A busy machine can hide even a bug that needs no race, so one pass does not yet call it fixed.
TRIES = 3
SECONDS = 300


def attempt(name: str, binary: Path) -> tuple[bool, str]:
    """Whether the bug showed, and the case's last line."""
    environment = {**os.environ, "HOTSHARD": str(binary), "PYTHONPATH": str(HERE / "support"), "PYTHONDONTWRITEBYTECODE": "1"}
    command = ["timeout", str(SECONDS), sys.executable, str(HERE / "cases" / f"{name}.py")]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    last = (done.stdout.strip() or done.stderr.strip() or "no output").splitlines()[-1]
    return done.returncode == 1 and last.startswith("BUG"), last


def is_as_expected(name: str, always: bool, binary: Path) -> bool:
    began = time.monotonic()
    for _ in range(TRIES if always else 1):
        showed, last = attempt(name, binary)
        if showed:
            break
    verdict = "expected failure" if showed else "UNEXPECTED" if always else "did not show"
    print(f"{verdict:17}{name} ({time.monotonic() - began:.0f} s) {last}", flush=True)
    return showed or not always


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the cases to run [default: all]")
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 5), help="how many run at once")
    parser.add_argument("--binary", type=Path, default=TOP / "target/debug/hotshard", help="as `cargo build --workspace` leaves it")
    options = parser.parse_args()

    expected: dict[str, list[str]] = tomllib.loads((HERE / "expected.toml").read_text())
    listed = expected["race"] + expected["always"]
    cases = {path.stem for path in (HERE / "cases").glob("*.py")}
    described = set(re.findall(r"known-issues/cases/(\w+)\.py", (TOP / "README.md").read_text()))
    if strays := (cases ^ set(listed)) | (cases ^ described):
        sys.exit(f"each case must be in cases/, expected.toml and the README, and these are not: {sorted(strays)}")

    with ThreadPoolExecutor(options.j) as pool:
        results = list(pool.map(lambda name: is_as_expected(name, name in expected["always"], options.binary), options.names or listed))
    if not all(results):
        sys.exit("a bug that always showed no longer does; if it is fixed, remove its case and its line in the README")


if __name__ == "__main__":
    main()

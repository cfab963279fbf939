#!/usr/bin/env python3
"""Runs the tests of the open bugs, each of which is expected to fail, and prints the list.

A case exits with 0 if the promise held, 1 if the bug showed and 2 if it could not be set up. This fails if a case could not be
set up, if a bug that always shows has stopped showing, if a fixed one shows,
or if the cases, expected.toml and docs/known-issues.md disagree. It needs root.

A race decides some cases, so neither of their outcomes says anything about a change. They run only by name or with --races.
"""

import argparse
import os
import re
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOP = HERE.parent.parent
# A busy machine can hide even a bug that needs no race, so one pass does not yet call it fixed.
TRIES = 3
# Only a case that hangs should reach this, also on a host that is several times slower.
SECONDS = 900


class Outcome(Enum):
    SHOWED = "expected failure"
    HELD = "did not show"
    NOT_RUN = "SET-UP FAILED"


def attempt(name: str, binary: Path) -> tuple[Outcome, str]:
    """How the case ended, and its last line, or all its output if it could not be run."""
    environment = {**os.environ, "HOTSHARD": str(binary), "PYTHONPATH": str(HERE / "support"), "PYTHONDONTWRITEBYTECODE": "1"}
    command = ["timeout", str(SECONDS), sys.executable, str(HERE / "cases" / f"{name}.py")]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    last = done.stdout.strip().rpartition("\n")[2]
    # Python also exits with 1 on an error of its own, so the status alone says too little.
    match done.returncode, last.partition(":")[0]:
        case 1, "BUG":
            return Outcome.SHOWED, last
        case 0, "ok":
            return Outcome.HELD, last
        case _:
            return Outcome.NOT_RUN, f"exit status {done.returncode}\n{done.stdout}{done.stderr}"


def is_as_expected(name: str, always: bool, is_fixed: bool, binary: Path) -> bool:
    began = time.monotonic()
    for _ in range(TRIES if always else 1):
        outcome, output = attempt(name, binary)
        if outcome is not Outcome.HELD:
            break
    has_gone = always and outcome is Outcome.HELD
    is_back = is_fixed and outcome is Outcome.SHOWED
    verdict = "NO LONGER SHOWS" if has_gone else "SHOWS AGAIN" if is_back else outcome.value
    print(f"{verdict:17}{name} ({time.monotonic() - began:.0f} s) {output}", flush=True)
    return not has_gone and not is_back and outcome is not Outcome.NOT_RUN


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the cases to run [default: all that no race decides]")
    parser.add_argument("--races", action="store_true", help="run the cases that a race decides, and no others")
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4), help="how many run at once")
    parser.add_argument("--binary", type=Path, default=TOP / "target/debug/hotshard", help="as `cargo build --workspace` leaves it")
    options = parser.parse_args()

    expected: dict[str, list[str]] = tomllib.loads((HERE / "expected.toml").read_text())
    listed = expected["race"] + expected["always"] + expected["fixed"]
    cases = {path.stem for path in (HERE / "cases").glob("*.py")}
    described = set(re.findall(r"known-issues/cases/(\w+)\.py", (TOP / "docs/known-issues.md").read_text()))
    if strays := (cases ^ set(listed)) | ((cases - set(expected["fixed"])) ^ described):
        sys.exit(f"each case must be in cases/, expected.toml and docs/known-issues.md, and these are not: {sorted(strays)}")

    def judge(name: str) -> bool:
        return is_as_expected(name, name in expected["always"], name in expected["fixed"], options.binary)

    with ThreadPoolExecutor(options.j) as pool:
        results = list(pool.map(judge, options.names or (expected["race"] if options.races else expected["always"] + expected["fixed"])))
    if not all(results):
        sys.exit("mend each case that could not be set up; if a bug is fixed, list its case under `fixed` and remove its row in the docs")


if __name__ == "__main__":
    main()

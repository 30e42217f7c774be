#!/usr/bin/python3
"""Runs Janus AudioBridge and localemix alternately, and prints listeners per core as a table.

It needs the packages in janus_packages.txt. With equal settings, both encode with libopus.
The exit status is 1 if any run failed its own checks.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

# Room count, room size and talkers in each room.
LAYOUTS = ((20, 10, 2), (4, 50, 5), (1, 400, 40))
JANUS_DRIVER = Path(__file__).with_name("measure_janus.py")
EQUAL_SETTINGS = ("--complexity=1", "--bitrate=64000")


def measure_listeners(command: list[str], key: str) -> float | None:
    """Returns `key` from the JSON output of `command`, or None if the run failed."""
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(f"{command} exited with {result.returncode}:\n{result.stderr}", file=sys.stderr)
        return None
    return float(json.loads(result.stdout)[key])


def compare_layout(options: argparse.Namespace, layout: tuple[int, ...]) -> bool:
    """Prints one row of the table, and returns whether both runs passed."""
    room_count, room_size, talker_count = layout
    common = [f"--room-size={room_size}", f"--talkers={talker_count}"]
    common += [f"--seconds={options.seconds}", *(EQUAL_SETTINGS if options.equal else ())]
    janus_command = [sys.executable, str(JANUS_DRIVER), f"--rooms={room_count}", *common]
    own_command = [str(options.loadtest), "--scenario=rooms", "--codec=opus", *common]
    own_command += [f"--players={room_count * room_size}", "--settle-seconds=3"]
    own_command += ["--sample-rate=48000"] if options.equal else []

    janus = measure_listeners(janus_command, "listeners_per_core")
    own = measure_listeners(own_command, "active_listeners_per_core")
    cells = [
        f"{room_count} x {room_size}, {talker_count}",
        "equal" if options.equal else "defaults",
    ]
    cells += [f"{value:.0f}" if value else "failed" for value in (own, janus)]
    cells.append(f"{own / janus:.2f}" if own and janus else "")
    print(f"| {' | '.join(cells)} |", flush=True)
    return bool(own and janus)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--equal", action="store_true", help="use equal settings, not the defaults")
    parser.add_argument("--loadtest", type=Path, default="build/release/bin/localemix-loadtest")
    parser.add_argument("--seconds", type=int, default=10, help="length of each run")
    parser.add_argument("--repeats", type=int, default=3, help="pairs of runs for each row")
    options = parser.parse_args()
    if not options.loadtest.is_file():
        parser.error(f"{options.loadtest} is not a file")

    print("| Rooms x size, talkers | Settings | localemix | Janus | Ratio |\n|---|---|---|---|---|")
    results = [
        compare_layout(options, layout) for layout in LAYOUTS for _ in range(options.repeats)
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

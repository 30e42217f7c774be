"""Fits the simulator's CPU costs to real mixer processes under several workloads."""

import argparse
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

SAMPLE_SECONDS = 3
WORLD = "--scenario world --mixers-per-site 1 --threads-per-mixer 2 --capacity 9000"
ROOMS = "--scenario rooms --threads-per-mixer 4 --capacity 9000"
# Tagged frames separate the cost of routing and mixing from that of the codec.
WORKLOADS = [
    f"--codec tagged {WORLD} --players 2100 --sites London,Dallas,Tokyo",
    f"--codec opus {WORLD} --players 2100 --sites London,Dallas,Tokyo",
    f"--codec opus {WORLD} --players 1500",
    f"--codec opus {WORLD} --players 300",
    f"--codec opus {WORLD} --players 2100 --sites London",
    f"--codec opus {ROOMS} --players 3000 --talkers 0",
    f"--codec tagged {ROOMS} --players 1200 --room-size 10 --talkers 2",
    f"--codec opus {ROOMS} --players 1200 --room-size 10 --talkers 2",
    f"--codec opus {ROOMS} --players 400 --room-size 400 --talkers 20",
    f"--codec opus {ROOMS} --players 400 --room-size 400 --talkers 60",
    f"--codec opus {ROOMS} --players 800 --room-size 4 --talkers 4",
    f"--codec opus {ROOMS} --players 1200 --room-size 50 --talkers 5",
]
# The events of src/placement/mixer_cost.cc, and their counters.
COUNTERS = {
    "polls": ["loop_iterations"],
    "received packets": ["client_packets_received", "peer_packets_received"],
    "sent packets": ["client_packets_sent", "peer_packets_sent"],
    "received frames": ["frames_received"],
    "decoded frames": ["frames_decoded"],
    "mixes": ["mixes_encoded"],
    "encoded frames": ["mix_slots_encoded"],
    "near pair frames": ["pair_slots_mixed"],
}
SLOTS_PER_FRAME = 8


def read_counters(config_file: Path) -> dict[str, float]:
    """Returns the counters of the mixer with `config_file`, without their prefix and suffix."""
    address = tomllib.loads(config_file.read_text())["http_listen"]
    token = (config_file.parent.parent / "secrets/admin.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"http://{address}/metrics", headers=headers)
    with urllib.request.urlopen(request) as response:
        rows = [line.decode().rsplit(" ", 1) for line in response if not line.startswith(b"#")]
    return {
        name.removeprefix("localemix_").removesuffix("_total"): float(value) for name, value in rows
    }


def measure_workload(program: Path, arguments: str) -> list[list[float]]:
    """Returns a row for each mixer: the events of each kind per microsecond of CPU time."""
    with tempfile.TemporaryDirectory() as directory:
        state = Path(directory) / "state"
        options = f"--settle-seconds 4 {arguments}"
        command = [str(program), "--state-directory", str(state), *options.split()]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr is not None
            if not any("players connected" in line for line in process.stderr):
                raise RuntimeError(f"the load test did not start with {options}")
            files = list(state.glob("mixer-*/config.toml"))
            before = [read_counters(file) for file in files]
            time.sleep(SAMPLE_SECONDS)
            after = [read_counters(file) for file in files]
            process.kill()
        time.sleep(0.5)  # The kernel kills the servers, which write to `state`.

    rows = []
    for first, second in zip(before, after, strict=True):
        increase = {name: second[name] - first[name] for name in first}
        if "--codec tagged" in arguments:
            increase["frames_decoded"] = increase["mix_slots_encoded"] = 0
        for name in ("mix_slots_encoded", "pair_slots_mixed"):
            increase[name] /= SLOTS_PER_FRAME
        counts = [sum(increase[name] for name in names) for names in COUNTERS.values()]
        cpu_seconds = sum(value for name, value in increase.items() if "cpu_seconds" in name)
        rows.append([count / (cpu_seconds * 1e6) for count in counts])
    return rows


def predict_ratio(row: list[float], costs: list[float]) -> float:
    """Returns the predicted CPU time divided by the measured one."""
    return sum(count * cost for count, cost in zip(row, costs, strict=True))


def fit_costs(workloads: list[list[list[float]]]) -> list[float]:
    """Non-negative least squares of the relative error, with equal weight for each workload."""
    weighted_rows = [(1 / len(rows), row) for rows in workloads for row in rows]
    costs = [0.0] * len(COUNTERS)
    for _ in range(5000):
        for index, cost in enumerate(costs):
            slope = sum(
                w * row[index] * (1 - predict_ratio(row, costs)) for w, row in weighted_rows
            )
            curvature = sum(w * row[index] ** 2 for w, row in weighted_rows)
            costs[index] = max(0.0, cost + slope / curvature)
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="path of localemix-loadtest")
    program = parser.parse_args().program
    workloads = [measure_workload(program, workload) for workload in WORKLOADS]
    costs = fit_costs(workloads)
    for name, cost in zip(COUNTERS, costs, strict=True):
        print(f"{name}: {cost:.3g} us")
    for arguments, rows in zip(WORKLOADS, workloads, strict=True):
        ratios = [predict_ratio(row, costs) for row in rows]
        print(f"Predicted / measured: {min(ratios):.2f} to {max(ratios):.2f} for {arguments}")


if __name__ == "__main__":
    main()

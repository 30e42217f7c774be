#!/usr/bin/python3
"""Runs every placement policy on the same traces, and writes a table and a plot of the delays.

Arguments after "--" go to localemix-loadtest, for example:

    compare_policies.py --seeds 1 2 3 -- --simulate --scenario world --players 3000 --seconds 60
"""

import argparse
import json
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

Report = dict[str, Any]

POLICIES = ("central", "min-sum", "nearest", "nearest-routed", "deadline")
HEADINGS_BY_KEY = {
    "pair_miss_percent": "Missed pairs (%)",
    "pair_miss_limit_percent": "Limit (%)",
    "mouth_to_ear_p99_ms": "p99 delay (ms)",
    "excess_p99_ms": "p99 excess (ms)",
    "handovers_per_listener_minute": "Handovers per minute",
    "inter_site_mbit_s": "Between sites (Mbit/s)",
    "mixer_cores": "Mixer cores",
}
TITLES_BY_HISTOGRAM = {"feasible_pairs": "Feasible pairs", "all_pairs": "All pairs"}
DELAY_BUDGET_MS = 150


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--loadtest", default="build/release/bin/localemix-loadtest")
    parser.add_argument("--output-directory", type=Path, default=Path("build/policies"))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("loadtest_arguments", nargs="+")
    return parser.parse_args()


def run_policy(arguments: argparse.Namespace, policy: str, seed: int) -> Report:
    """Returns the report of a valid run, which may have violations."""
    report_path = arguments.output_directory / f"{policy}-{seed}.json"
    report_path.unlink(missing_ok=True)
    print(f"Running policy {policy} with seed {seed}", file=sys.stderr)
    command = [arguments.loadtest, *arguments.loadtest_arguments]
    command += ["--policy", policy, "--seed", str(seed), "--report", str(report_path)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not report_path.exists():
        sys.exit(f"localemix-loadtest exited with {result.returncode}:\n{result.stderr}")
    report: Report = json.loads(report_path.read_text())
    if not report["valid"]:
        sys.exit(f"{report_path}: the run is invalid: {report['invalid_reasons']}")
    return report


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(values: list[float | None]) -> str:
    """Returns the mean of `values`, and their range if they differ."""
    numbers = [value for value in values if value is not None]
    if not numbers:
        return "n/a"
    mean = format_number(statistics.mean(numbers))
    if min(numbers) == max(numbers):
        return mean
    return f"{mean} ({format_number(min(numbers))}-{format_number(max(numbers))})"


def format_table(reports_by_policy: dict[str, list[Report]]) -> str:
    headings = ["Policy", *HEADINGS_BY_KEY.values(), "Violations"]
    rows = [headings, ["---"] * len(headings)]
    for policy, reports in reports_by_policy.items():
        cells = [format_cell([report[key] for report in reports]) for key in HEADINGS_BY_KEY]
        violation_count = sum(sum(report["violations"].values()) for report in reports)
        rows.append([f"`{policy}`", *cells, str(violation_count)])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def compute_tail(reports: list[Report], histogram_name: str) -> dict[int, float]:
    """Returns the mean percentage of frames whose delay exceeds each bound in milliseconds."""
    percent_by_bound: dict[int, float] = defaultdict(float)
    for report in reports:
        for bound, percent in report["delay_histogram"][histogram_name]:
            percent_by_bound[bound] += percent / len(reports)
    return {
        bound: sum(percent for other, percent in percent_by_bound.items() if other > bound)
        for bound in sorted(percent_by_bound)
    }


def plot_delays(reports_by_policy: dict[str, list[Report]], path: Path) -> None:
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "localemix"})
    figure = Figure(figsize=(10, 4), layout="constrained")
    all_axes = figure.subplots(ncols=len(TITLES_BY_HISTOGRAM), sharey=True)
    for axes, (name, title) in zip(all_axes, TITLES_BY_HISTOGRAM.items(), strict=True):
        for policy, reports in reports_by_policy.items():
            tail = compute_tail(reports, name)
            axes.semilogy(tail.keys(), tail.values(), label=policy)
        axes.axvline(DELAY_BUDGET_MS, color="black", linestyle=":", label="budget")
        axes.set(title=title, xlabel="Mouth-to-ear delay (ms)", ylim=(0.05, 110))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
    all_axes[0].set_ylabel("Frames above that delay (%, listener-weighted)")
    all_axes[0].legend()
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    reports_by_policy: dict[str, list[Report]] = {policy: [] for policy in POLICIES}
    for seed in arguments.seeds:
        for policy, reports in reports_by_policy.items():
            reports.append(run_policy(arguments, policy, seed))
    table = format_table(reports_by_policy)
    (arguments.output_directory / "policies.md").write_text(table)
    plot_delays(reports_by_policy, arguments.output_directory / "policy-delays.svg")
    print(table, end="")


if __name__ == "__main__":
    main()

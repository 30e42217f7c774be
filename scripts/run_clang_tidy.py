"""Runs clang-tidy on every source file of a CMake build.

clang-tidy 14 spends nearly all of its time in system headers, so the files of one target are
checked as one translation unit. Files whose private names clash are moved to another unit.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
# clang-tidy needs at least one check, and this one is cheap.
PARSE_ONLY_CHECKS = "-*,google-build-using-namespace"
# Appended to the configured checks. The one that it disables objects to including a source file.
CONFIGURED_CHECKS = "-bugprone-suspicious-include"


@dataclass(frozen=True)
class Unit:
    """Source files with the same compiler flags."""

    flags: tuple[str, ...]
    files: list[str]


def list_source_files(compiled_file: Path) -> list[Path]:
    """Returns the files that `compiled_file` groups if it is of a unity build, or else itself."""
    if compiled_file.parent.name != "Unity":
        return [compiled_file]
    names = re.findall(r'^#include "(.+)"', compiled_file.read_text(), re.MULTILINE)
    return [Path(name).resolve() for name in names]


def load_units(build_directory: Path, file_pattern: str) -> list[Unit]:
    """Returns one unit for each directory and set of flags, the largest first."""
    groups: dict[tuple[Path, tuple[str, ...]], list[str]] = defaultdict(list)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        words = shlex.split(entry["command"])
        for file in list_source_files(Path(entry["file"]).resolve()):
            if re.search(file_pattern, str(file)) and not file.is_relative_to(build_directory):
                groups[file.parent, tuple(words[1 : words.index("-o")])].append(str(file))
    # Several targets may compile one file with the same flags.
    units = [Unit(flags, sorted(set(files))) for (_, flags), files in groups.items()]
    return sorted(units, key=lambda unit: len(unit.files), reverse=True)


def run_clang_tidy(unit: Unit, checks: str) -> str:
    """Returns the diagnostics, which are empty if `unit` passes."""
    with tempfile.NamedTemporaryFile("w", suffix=Path(unit.files[0]).suffix) as source:
        source.writelines(f'#include "{file}"\n' for file in unit.files)
        source.flush()
        command = [
            "clang-tidy",
            "--quiet",
            f"--config-file={ROOT_DIRECTORY / '.clang-tidy'}",
            f"--checks={checks}",
            f"--header-filter=^{re.escape(str(ROOT_DIRECTORY))}/(benchmarks|src|tests|tools)/",
            source.name if len(unit.files) > 1 else unit.files[0],
            "--",
            *unit.flags,
            "-w",
            "-ferror-limit=0",
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode == 0:
        return ""
    return result.stdout or f"clang-tidy exited with {result.returncode}: {result.stderr}"


def split_unit(unit: Unit) -> list[Unit]:
    """Splits `unit` into units that compile, or that have only one file."""
    errors = run_clang_tidy(unit, PARSE_ONLY_CHECKS) if len(unit.files) > 1 else ""
    if not errors:
        return [unit]
    failed_files = set(re.findall(r"^(.+?):\d+:\d+: error:", errors, re.MULTILINE))
    moved_files = [file for file in unit.files[1:] if file in failed_files] or unit.files[1::2]
    kept_files = [file for file in unit.files if file not in moved_files]
    return split_unit(Unit(unit.flags, kept_files)) + split_unit(Unit(unit.flags, moved_files))


def check_unit(unit: Unit) -> bool:
    """Prints the diagnostics of `unit`, and returns whether it passes."""
    diagnostics = run_clang_tidy(unit, CONFIGURED_CHECKS)
    print(diagnostics, end="", flush=True)
    return not diagnostics


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--files", default="", help="regular expression that selects files")
    arguments = parser.parse_args()
    targets = load_units(arguments.build_directory.resolve(), arguments.files)
    if not targets:
        parser.error(f"--files {arguments.files!r} selects no file")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        units = (unit for parts in executor.map(split_unit, targets) for unit in parts)
        results = list(executor.map(check_unit, units))
    file_count = sum(len(target.files) for target in targets)
    print(f"clang-tidy checked {file_count} files in {len(results)} translation units")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

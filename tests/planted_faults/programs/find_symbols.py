"""Finds the mangled name of each function that the sources pass to LOCALEMIX_WRAP."""

import argparse
import re
import subprocess
from pathlib import Path


def list_symbols(libraries: list[str], *options: str) -> list[str]:
    command = ["nm", "--defined-only", "--extern-only", "--no-sort", "--just-symbols", *options]
    return subprocess.check_output([*command, *libraries], text=True).splitlines()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sources", nargs="+", type=Path, required=True)
    parser.add_argument("--libraries", nargs="+", required=True)
    arguments = parser.parse_args()
    signatures = list_symbols(arguments.libraries, "--demangle")
    symbols = sorted(zip(list_symbols(arguments.libraries), signatures, strict=True))
    text = "".join(source.read_text() for source in arguments.sources)
    header = options = ""
    for name, function in re.findall(r"LOCALEMIX_WRAP\w*\(\s*(\w+),\s*([\w:]+)", text):
        prefixes = (f"localemix::{function}(", f"localemix::{function}[abi:")
        matches = [symbol for symbol, signature in symbols if signature.startswith(prefixes)]
        if not matches:
            parser.error(f"no library defines {function}")
        header += f'#define LOCALEMIX_SYMBOL_{name} "{matches[0]}"\n'
        options += f"-Wl,--wrap={matches[0]}\n"
    Path("wrapped_symbols.h").write_text(header)
    Path("wrap_options.txt").write_text(options)


if __name__ == "__main__":
    main()

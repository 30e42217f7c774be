#!/bin/bash
# Usage: build_release.sh COMMIT DIRECTORY
# Builds the program `localemix` of an earlier commit as DIRECTORY/localemix, unless that exists.
set -euo pipefail
commit=$1 directory=$2
[[ -x $directory/localemix ]] && exit
repository=$(dirname "$0")/../..
rm -rf "$directory"
mkdir -p "$directory/source"
git -C "$repository" archive "$commit" | tar --extract --directory "$directory/source"
cd "$directory/source"
cmake --preset release --log-level=WARNING -DLOCALEMIX_BUILD_TESTS=OFF -DCMAKE_CXX_FLAGS_RELEASE=-Og
cmake --build build/release --target localemix_program
mv build/release/bin/localemix ..
cd ..
rm -rf source

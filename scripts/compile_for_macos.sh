#!/bin/bash
# Usage: compile_for_macos.sh [JOB_COUNT]
# Compiles the client library's sources for macOS on Arm, with `zig` from PATH and Debian's headers
# of the dependencies. It links nothing.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
# The rest of /usr/include would hide the headers of macOS.
ln -s /usr/include/{mbedtls,opus,psa,sodium,sodium.h,speex,tl,webrtc_audio_processing} "$directory"

# shellcheck disable=SC2016  # The inner shell expands the arguments.
find src/{base,protocol,codec,jitter,lease,client,sdk} -name '*.cc' \
  -not -path 'src/codec/celt/*' -not -path 'src/codec/batch_*' -print0 |
  xargs --null --max-args=1 --max-procs="${1:-$(nproc)}" sh -c '
    zig c++ -target aarch64-macos.13.3 -std=c++20 -O0 -Isrc -Iinclude -DLOCALEMIX_EXPORTS \
      -DWEBRTC_POSIX -DWEBRTC_AUDIO_PROCESSING_ONLY_BUILD -isystem "$0" -isystem "$0/opus" \
      -isystem "$0/webrtc_audio_processing" -c "$1" -o "$0/$$.o"' "$directory"
echo "Compiled $(find "$directory" -name '*.o' | wc -l) files"

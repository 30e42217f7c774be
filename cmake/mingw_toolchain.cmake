# Cross-compiles the client library for 64-bit Windows. See docs/integration.md.
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR x86_64)
set(CMAKE_C_COMPILER x86_64-w64-mingw32-gcc-posix)
set(CMAKE_CXX_COMPILER x86_64-w64-mingw32-g++-posix)
# libopus and libsodium are built with a stack protector, whose runtime MinGW does not link itself.
set(CMAKE_CXX_STANDARD_LIBRARIES -lssp CACHE STRING "")

#include <netdb.h>

// The linker's --wrap keeps generated host names away from the resolver.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
decltype(getaddrinfo) __real_getaddrinfo;
int __wrap_getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                       addrinfo** entries) {
  addrinfo numeric_hints = *hints;
  numeric_hints.ai_flags |= AI_NUMERICHOST;
  return __real_getaddrinfo(host, port, &numeric_hints, entries);
}
}
// NOLINTEND(readability-identifier-naming)

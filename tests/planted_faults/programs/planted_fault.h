#pragma once

#include <cstdlib>
#include <string_view>
#include <type_traits>

#ifdef __clang_analyzer__  // clang-tidy runs before the build has generated the symbols.
#define LOCALEMIX_LINK_AS(symbol)
#else
#include "wrapped_symbols.h"
#define LOCALEMIX_LINK_AS(symbol) asm(symbol)
#endif

// Declares Real<name>, which is the product's `function`, and Faulty<name>, which other source
// files call in its place. A member function's first parameter is its object.
// NOLINTBEGIN(bugprone-macro-parentheses): a pointer to a member allows none.
#define LOCALEMIX_WRAP(name, function) \
  LOCALEMIX_WRAP_AS(name, function, std::remove_pointer_t<decltype(ToFreeFunction(&function))>)
// NOLINTEND(bugprone-macro-parentheses)
#define LOCALEMIX_WRAP_AS(name, function, type)                                   \
  using name##Function = type;                                                    \
  name##Function Real##name LOCALEMIX_LINK_AS("__real_" LOCALEMIX_SYMBOL_##name); \
  name##Function Faulty##name LOCALEMIX_LINK_AS("__wrap_" LOCALEMIX_SYMBOL_##name)

namespace localemix {

template <typename Return, typename... Parameters>
auto ToFreeFunction(Return (*)(Parameters...)) -> Return (*)(Parameters...);
template <typename Return, typename Class, typename... Parameters>
auto ToFreeFunction(Return (Class::*)(Parameters...)) -> Return (*)(Class&, Parameters...);

inline bool IsPlanted(std::string_view fault_name) {
  static const char* const planted_name = std::getenv("LOCALEMIX_PLANTED_FAULT");
  return planted_name != nullptr && fault_name == planted_name;
}

}  // namespace localemix

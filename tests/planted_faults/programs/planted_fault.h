#pragma once

#include <cstdlib>
#include <string_view>
#include <type_traits>

#include "wrapped_symbols.h"

// Declares Real<name>, which is the product's `function`, and Faulty<name>, which other source
// files call in its place. A member function's first parameter is its object.
#define LOCALEMIX_WRAP(name, function) \
  LOCALEMIX_WRAP_AS(name, function, std::remove_pointer_t<decltype(ToFreeFunction(&function))>)
#define LOCALEMIX_WRAP_AS(name, function, type)                     \
  using name##Function = type;                                      \
  name##Function Real##name asm("__real_" LOCALEMIX_SYMBOL_##name); \
  name##Function Faulty##name asm("__wrap_" LOCALEMIX_SYMBOL_##name)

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

#pragma once

#include <deque>

#include "base/serialization.h"
#include "tests/fuzz/fuzz_script.h"

namespace localemix {

// Returns a nearby, a small or an extreme value.
uint64_t MutateInteger(uint64_t value, const ScriptStep& step);
float MutateFloat(float value, const ScriptStep& step);
// For data of unknown structure. Most operations keep an encoding valid.
Bytes MutateBytes(ByteView bytes, const ScriptStep& step);

// Changes one field of a serializable message. The presence of an optional, the alternative of a
// variant and the size of a sequence count as fields.
class FieldMutator {
 public:
  // A changed ByteView points into this object.
  template <typename Message>
  void MutateMessage(Message& message, const ScriptStep& step) {
    size_t field_count = 0;
    VisitFields(message, [&](const auto& /*field*/) { ++field_count; });
    size_t index = 0;
    VisitFields(message, [&](auto& field) {
      if (index++ == step.index % field_count) this->MutateField(field, step);
    });
  }

  ByteView StoreBytes(Bytes bytes) { return buffers_.emplace_back(std::move(bytes)); }

 private:
  template <typename T, typename Visitor>
  static void VisitFields(T& value, const Visitor& visit) {
    namespace internal = serialization_internal;
    const auto visit_all = [&](auto&... fields) { (VisitFields(fields, visit), ...); };
    if constexpr (internal::Struct<T>) {
      std::apply(visit_all, value.TieFields());
    } else if constexpr (internal::FixedArray<T>) {
      visit_all(value.front(), value.back());
    } else {
      visit(value);
      if constexpr (internal::Optional<T>) {
        if (value) visit_all(*value);
      } else if constexpr (internal::Variant<T>) {
        std::visit(visit_all, value);
      } else if constexpr (requires { value.resize(0); }) {
        for (auto& element : value) visit_all(element);
      }
    }
  }

  template <typename T>
  void MutateField(T& field, const ScriptStep& step) {
    namespace internal = serialization_internal;
    if constexpr (std::is_same_v<T, bool>) {
      field = !field;
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      field = static_cast<T>(MutateInteger(static_cast<uint64_t>(field), step));
    } else if constexpr (std::is_same_v<T, float>) {
      field = MutateFloat(field, step);
    } else if constexpr (std::is_same_v<T, Duration> || internal::Instant<T>) {
      field = T{Duration{MutateInteger((field - T{}).count(), step)}};
    } else if constexpr (std::is_same_v<T, ByteView>) {
      field = StoreBytes(MutateBytes(field, step));
    } else if constexpr (internal::Optional<T>) {
      field = field ? T() : T(std::in_place);
    } else if constexpr (internal::Variant<T>) {
      // A run of one small value decodes as any alternative, with sequences of that size.
      Bytes encoding(1024, step.operation % 3);
      encoding[0] = step.argument % std::variant_size_v<T>;
      if (T other; Reader(StoreBytes(encoding)).Read(other)) field = other;
    } else {
      const size_t size = step.operation % 4 == 0 ? step.argument : step.argument % 4;
      field.resize(std::min(size, field.max_size()),
                   field.empty() ? typename T::value_type{} : field[0]);
    }
  }

  std::deque<Bytes> buffers_;
};

}  // namespace localemix

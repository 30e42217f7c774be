#pragma once

#include <numeric>

#include "protocol/token.h"

namespace localemix {

inline constexpr UnixTime kTestTime{1'800'000'000s};

// Returns the bytes `first_byte`, `first_byte + 1` and so on.
inline Key MakeTestKey(uint8_t first_byte) {
  Key key;
  std::iota(key.begin(), key.end(), first_byte);
  return key;
}

struct TestCredentials {
  KeyEntry key{.id = 7, .secret = MakeTestKey(0)};
  KeyRing ring{{key}};
  Identity identity{PlayerId{42}, 3, kTestTime, kTestTime + 1h, MakeTestKey(0x20)};
  PlayerState state{.player_id = PlayerId{42},
                    .version = kTestTime,
                    .instance = InstanceId{1},
                    .position = {1, -2, 0.5F},
                    .position_time = kTestTime,
                    .blocked = {PlayerId{300}}};
  ConnectToken token = MintToken(key, identity, state, {MakeIpv4Address(0xC0000201, 7000)}).value();
};

inline Bytes CopyBytes(ByteView view) { return {view.begin(), view.end()}; }

// Returns every proper prefix of `original`, and every copy with one bit inverted.
inline std::vector<Bytes> MakeCorruptions(ByteView original) {
  std::vector<Bytes> corruptions;
  for (size_t index = 0; index < original.size(); ++index) {
    corruptions.push_back(CopyBytes(original.first(index)));
    for (int bit = 0; bit < 8; ++bit)
      corruptions.emplace_back(CopyBytes(original))[index] ^= 1 << bit;
  }
  return corruptions;
}

template <typename T>
std::string GetError(const Result<T>& result) {
  return result ? "no error" : result.error();
}

}  // namespace localemix

#pragma once

#include "sdk/voice_session.h"

// The C API's handle. A subclass drives the session: NetworkClient, or a test in virtual time.
// NOLINTNEXTLINE(readability-identifier-naming): declared by the C API.
struct localemix_client : localemix::VoiceSession {
  using VoiceSession::VoiceSession;
  virtual ~localemix_client() = default;
};

#include "mixer/core/probe_responder.h"

namespace localemix {

bool ProbeResponder::QueueProbe(const ReceivedDatagram& datagram) {
  const std::optional<HelloKind> kind = PeekHelloKind(datagram.data);
  if (!kind || !IsStatelessProbe(*kind)) return false;
  probes_.AddEntry({datagram});
  return true;
}

void ProbeResponder::AnswerProbes() {
  if (probes_.IsEmpty()) return;
  probes_.Finish();
  for (const ReceivedDatagram& datagram : probes_.GetEntries()) {
    if (AnswerProbe(datagram)) {
      ++counters_.received_client_packets;
    } else {
      requests_.AddDatagram(datagram);
    }
  }
  probes_.Clear();
  sink_.Flush();  // The stamps would age.
}

bool ProbeResponder::NeedsControl(const OpenedHello& opened) const {
  // The control knows of kicked tokens that the map does not list yet.
  const Sanction sanction = view_.map.GetSanction(opened.identity.player_id);
  return opened.hello.attach || sanction.is_banned || sanction.kicked_at != UnixTime{} ||
         clock_.GetUnixTime() >= opened.identity.expires_at;
}

bool ProbeResponder::AnswerProbe(const ReceivedDatagram& datagram) {
  // An isolated mixer misses announcements, so any probe may be its only news of a login.
  if (!view_.state.is_serving || view_.state.is_draining || view_.is_isolation_suspected)
    return false;
  if (!budget_.AdmitHello(clock_.now, datagram.arrival, *PeekHelloKind(datagram.data))) {
    ++counters_.rate_limited_packets;
    return true;
  }
  DatagramBuffer buffer;
  const auto opened = OpenHello(view_.token_keys, clock_.GetUnixTime(), datagram.data, buffer);
  // The control may have a newer key, and counts the error otherwise.
  if (!opened || NeedsControl(*opened)) return false;
  const Hello& hello = opened->hello;
  if (hello.kind == HelloKind::kLoginProbe)
    requests_.AddRequest(LoginProbe{opened->identity, opened->GetLogin(), hello.client_time});

  HelloReply reply = view_.MakeHelloReply(hello, datagram.arrival, clock_.ReadSendTime());
  if (IsRefusedForBacklog(hello, view_.state.overload_level)) {
    reply.refusal = DisconnectReason::kOverloaded;
    reply.retry_after = kLoadRetryDelay;
  }
  ++counters_.answered_hellos;
  sink_.Send(datagram.source, SealHelloReply(opened->identity.session_key, opened->connection_id,
                                             random_(), reply, buffer));
  return true;
}

}  // namespace localemix

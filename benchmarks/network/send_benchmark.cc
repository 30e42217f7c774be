// The cost of each way to send a batch of datagrams on the loopback interface.

#include <benchmark/benchmark.h>
#include <liburing.h>
#include <netinet/udp.h>

#include "net/udp_sink.h"

namespace localemix {
namespace {

constexpr int kPayloadSize = 200;  // About one mix.

// Each datagram of a batch has its own receiver, as each mix has its own listener.
struct Testbed {
  static UdpSocket BindSocket() { return UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value(); }

  explicit Testbed(size_t batch_size) : addresses(batch_size), messages(batch_size) {
    for (size_t index = 0; index < batch_size; ++index) {
      addresses[index] = ToSocketAddress(receivers.emplace_back(BindSocket()).GetLocalAddress());
      messages[index].msg_hdr = {.msg_name = &addresses[index],
                                 .msg_namelen = sizeof(SocketAddress),
                                 .msg_iov = &vector,
                                 .msg_iovlen = 1};
    }
  }

  // Times `send_batch` alone, and checks that every datagram arrives.
  void MeasureSends(benchmark::State& state, const std::function<void()>& send_batch) {
    for ([[maybe_unused]] auto iteration : state) {
      const auto start = std::chrono::steady_clock::now();
      send_batch();
      state.SetIterationTime((std::chrono::steady_clock::now() - start) / 1.0s);
      size_t received_count = 0;
      for (UdpSocket& receiver : receivers) received_count += receiver.ReceiveBatch(buffer).size();
      LOCALEMIX_CHECK(received_count == messages.size());
    }
    state.SetItemsProcessed(state.iterations() * messages.size());
  }

  UdpSocket sender = BindSocket();
  Bytes payload = Bytes(kPayloadSize * kDatagramBatchSize);
  iovec vector{payload.data(), kPayloadSize};
  std::vector<UdpSocket> receivers;
  std::vector<SocketAddress> addresses;
  std::vector<mmsghdr> messages;
  ReceiveBuffer buffer;
};

void SendWithSendmsg(benchmark::State& state) {
  Testbed testbed(state.range(0));
  testbed.MeasureSends(state, [&] {
    for (const mmsghdr& message : testbed.messages) {
      sendmsg(testbed.sender.GetDescriptor(), &message.msg_hdr, 0);
    }
  });
}

void SendWithSendmmsg(benchmark::State& state) {
  Testbed testbed(state.range(0));
  testbed.MeasureSends(state, [&] {
    sendmmsg(testbed.sender.GetDescriptor(), testbed.messages.data(), testbed.messages.size(), 0);
  });
}

// sendmmsg, plus the copy and the deadline check.
void SendWithUdpSink(benchmark::State& state) {
  Testbed testbed(state.range(0));
  UdpSink sink(testbed.sender);
  testbed.MeasureSends(state, [&] {
    for (const SocketAddress& address : testbed.addresses) {
      sink.Send(FromSocketAddress(address), ByteView(testbed.payload).first(kPayloadSize));
    }
    sink.Flush();
  });
}

void SendWithIoUring(benchmark::State& state) {
  Testbed testbed(state.range(0));
  io_uring ring{};
  if (io_uring_queue_init(kDatagramBatchSize, &ring, 0) != 0) {
    return state.SkipWithError("io_uring is unavailable");
  }
  testbed.MeasureSends(state, [&] {
    for (const mmsghdr& message : testbed.messages) {
      io_uring_prep_sendmsg(io_uring_get_sqe(&ring), testbed.sender.GetDescriptor(),
                            &message.msg_hdr, 0);
    }
    io_uring_submit_and_wait(&ring, testbed.messages.size());
    io_uring_cq_advance(&ring, testbed.messages.size());
  });
  io_uring_queue_exit(&ring);
}

// Segmentation offload needs one destination and one size, so this is only an upper bound.
void SendWithGsoToOneReceiver(benchmark::State& state) {
  Testbed testbed(state.range(0));
  const int socket = testbed.sender.GetDescriptor();
  setsockopt(socket, SOL_UDP, UDP_SEGMENT, &kPayloadSize, sizeof(kPayloadSize));
  testbed.vector.iov_len *= testbed.messages.size();
  testbed.MeasureSends(state, [&] { sendmsg(socket, &testbed.messages[0].msg_hdr, 0); });
}

BENCHMARK(SendWithSendmsg)->Arg(4)->Arg(32)->UseManualTime();
BENCHMARK(SendWithSendmmsg)->Arg(4)->Arg(32)->UseManualTime();
BENCHMARK(SendWithUdpSink)->Arg(4)->Arg(32)->UseManualTime();
BENCHMARK(SendWithIoUring)->Arg(4)->Arg(32)->UseManualTime();
BENCHMARK(SendWithGsoToOneReceiver)->Arg(4)->Arg(32)->UseManualTime();

}  // namespace
}  // namespace localemix

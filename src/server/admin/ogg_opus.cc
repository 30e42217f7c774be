#include "server/admin/ogg_opus.h"

#include <ogg/ogg.h>
#include <opus.h>

#include "base/result.h"
#include "protocol/media.h"

namespace localemix {
namespace {

constexpr uint8_t kPreSkip = kSampleRate * kCodecLookAhead / 1s;
// Version 1, one channel, the pre-skip, 48 kHz, no gain and the default channel mapping.
constexpr uint8_t kIdentificationHeader[] = {'O',      'p', 'u',  's',  'H', 'e', 'a', 'd', 1, 1,
                                             kPreSkip, 0,   0x80, 0xBB, 0,   0,   0,   0,   0};
// No vendor and no comments.
constexpr uint8_t kCommentHeader[] = {'O', 'p', 'u', 's', 'T', 'a', 'g', 's',
                                      0,   0,   0,   0,   0,   0,   0,   0};
constexpr uint8_t kSilentPacket[] = {0xF8, 0xFF, 0xFE};  // 20 ms of CELT with its silence flag.

}  // namespace

bool IsOpusFrame(ByteView packet) {
  std::array<opus_int16, 48> frame_sizes{};
  const auto size = static_cast<opus_int32>(packet.size());
  return size > 0 &&
         opus_packet_parse(packet.data(), size, nullptr, nullptr, frame_sizes.data(), nullptr) >
             0 &&
         opus_packet_get_nb_samples(packet.data(), size, kSampleRate) == kFrameSamples;
}

std::string WriteOggOpus(std::span<const ByteView> packets) {
  ogg_stream_state stream;
  LOCALEMIX_CHECK(ogg_stream_init(&stream, /*serialno=*/1) == 0);
  std::string file;
  const auto write_packet = [&](ByteView bytes, size_t frame_count) {
    // libogg copies the bytes.
    ogg_packet packet{.packet = const_cast<uint8_t*>(bytes.data()),
                      .bytes = std::ssize(bytes),
                      .e_o_s = frame_count == packets.size(),
                      .granulepos = static_cast<ogg_int64_t>(frame_count * kFrameSamples)};
    LOCALEMIX_CHECK(ogg_stream_packetin(&stream, &packet) == 0);
    // Each header ends its page.
    const auto take_page = frame_count == 0 ? ogg_stream_flush : ogg_stream_pageout;
    for (ogg_page page; take_page(&stream, &page) != 0;) {
      file.append(page.header, page.header + page.header_len);
      file.append(page.body, page.body + page.body_len);
    }
  };
  write_packet(kIdentificationHeader, 0);
  write_packet(kCommentHeader, 0);
  for (size_t index = 0; index < packets.size(); ++index)
    write_packet(packets[index].empty() ? ByteView(kSilentPacket) : packets[index], index + 1);
  ogg_stream_clear(&stream);
  return file;
}

}  // namespace localemix

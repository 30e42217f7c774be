#include "checker/evidence_spool.h"

#include "base/serialization.h"

namespace localemix {

SpoolWriter::SpoolWriter(const std::filesystem::path& path)
    : path_(path), file_(path, std::ios::binary) {}

void SpoolWriter::WriteEvidence(const SpooledEvidence& evidence) {
  const Bytes bytes = Serialize(evidence);
  const auto size = static_cast<uint32_t>(bytes.size());
  file_.write(reinterpret_cast<const char*>(&size), sizeof(size));
  file_.write(reinterpret_cast<const char*>(bytes.data()), size);
}

Result<> SpoolWriter::CloseFile() {
  file_.close();
  if (!file_) return MakeError(path_.string() + ": cannot write the evidence spool");
  return {};
}

Result<> ReadSpool(const std::filesystem::path& path,
                   const std::function<void(const SpooledEvidence&)>& handle_evidence) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeError(path.string() + ": cannot open the evidence spool");
  Bytes bytes;
  SpooledEvidence evidence;
  while (file.peek() != std::ifstream::traits_type::eof()) {
    uint32_t size = 0;
    file.read(reinterpret_cast<char*>(&size), sizeof(size));
    bytes.resize(size);
    if (!file.read(reinterpret_cast<char*>(bytes.data()), size) || !Deserialize(bytes, evidence)) {
      return MakeError(path.string() + ": the evidence spool is truncated or malformed");
    }
    handle_evidence(evidence);
  }
  return {};
}

}  // namespace localemix

#include "server/process/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>

#include "net/file_descriptor.h"

namespace localemix {
namespace {

std::filesystem::path GetParentDirectory(const std::filesystem::path& path) {
  return std::filesystem::absolute(path).parent_path();
}

bool WriteAll(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = write(file.GetValue(), content.data(), content.size());
    if (size < 0) return false;
    content.remove_prefix(size);
  }
  return true;
}

// Makes the creation, replacement or removal of `path` durable.
Result<> SyncParentDirectory(const std::filesystem::path& path) {
  const std::filesystem::path parent = GetParentDirectory(path);
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid() || fsync(directory.GetValue()) != 0) {
    return MakeSystemError("cannot sync directory " + parent.string());
  }
  return {};
}

}  // namespace

Result<std::string> ReadFile(const std::filesystem::path& file, size_t max_size) {
  const FileDescriptor descriptor(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.IsValid()) return MakeSystemError("cannot open " + file.string());
  return ReadToEnd(descriptor, file, max_size);
}

Result<std::string> ReadToEnd(const FileDescriptor& descriptor, const std::string& name,
                              size_t max_size) {
  std::string content;
  std::array<char, 16384> buffer;
  while (content.size() <= max_size) {
    const ssize_t size = read(descriptor.GetValue(), buffer.data(), buffer.size());
    if (size < 0) return MakeSystemError("cannot read " + name);
    if (size == 0) return content;
    content.append(buffer.data(), size);
  }
  return MakeError(fmt::format("{} exceeds the limit of {} bytes", name, max_size));
}

Result<std::filesystem::path> ResolveOutputFile(const std::filesystem::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) {
    if (errno != ENOENT) return MakeSystemError("cannot write " + file.string());
  } else if (!S_ISREG(status.st_mode)) {
    return MakeError("cannot write " + file.string() + ": it is not a regular file");
  }
  // stat has rejected cycles. The last link may dangle, which std::filesystem cannot resolve.
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(file, error);
  return error ? file : ResolveOutputFile(file.parent_path() / target);
}

Result<> WriteFileAtomically(const std::filesystem::path& path, std::string_view content) {
  const Result<std::filesystem::path> resolved_file = ResolveOutputFile(path);
  if (!resolved_file) return MakeError(resolved_file.error());
  const std::filesystem::path& file = *resolved_file;
  if (auto result = CreateDirectories(GetParentDirectory(file)); !result) return result;
  std::string temporary_file = file.string() + ".XXXXXX";
  const FileDescriptor descriptor(mkostemp(temporary_file.data(), O_CLOEXEC));
  if (!descriptor.IsValid()) return MakeSystemError("cannot create " + file.string());
  if (!WriteAll(descriptor, content) || fsync(descriptor.GetValue()) != 0 ||
      rename(temporary_file.c_str(), file.c_str()) != 0) {
    auto error = MakeSystemError("cannot write " + file.string());
    unlink(temporary_file.c_str());
    return error;
  }
  return SyncParentDirectory(file);
}

Result<> CreateDirectories(const std::filesystem::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return {};
  if (auto result = CreateDirectories(GetParentDirectory(directory)); !result) return result;
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) {
    return MakeSystemError("cannot create directory " + directory.string());
  }
  return SyncParentDirectory(directory);
}

Result<FileDescriptor> WaitForDirectoryLock(const std::filesystem::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.IsValid() || flock(descriptor.GetValue(), LOCK_EX) != 0) {
    return MakeSystemError("cannot lock directory " + directory.string());
  }
  return descriptor;
}

Result<std::set<std::filesystem::path>> ListDirectory(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::directory_iterator entries(directory, error);
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeError(fmt::format("cannot list {}: {}", directory.string(), error.message()));
  }
  return std::set<std::filesystem::path>(begin(entries), end(entries));
}

Result<> RemoveRecursively(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::remove_all(path, error) == 0) return {};
  if (error) return MakeError(fmt::format("cannot remove {}: {}", path.string(), error.message()));
  return SyncParentDirectory(path);
}

}  // namespace localemix

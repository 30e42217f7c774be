#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "net/file_descriptor.h"

namespace localemix {

inline constexpr size_t kMaxFileSize = size_t{4} << 20;

Result<std::string> ReadFile(const std::filesystem::path& file, size_t max_size = kMaxFileSize);
// `name` only appears in the error.
Result<std::string> ReadToEnd(const FileDescriptor& descriptor, const std::string& name,
                              size_t max_size = kMaxFileSize);
// Follows symbolic links to the path that a write would create or replace. Fails if that exists and
// is not a regular file.
Result<std::filesystem::path> ResolveOutputFile(const std::filesystem::path& file);
// Replaces ResolveOutputFile(path) with mode 0600, and creates its directory. After a failure or a
// power loss the file has its old content or the new; after success, the new content is on disk.
Result<> WriteFileAtomically(const std::filesystem::path& path, std::string_view content);
// Creates the missing components of `directory` durably, with mode 0700.
Result<> CreateDirectories(const std::filesystem::path& directory);
// Blocks until no other process holds the advisory lock of `directory`. The result holds it.
Result<FileDescriptor> WaitForDirectoryLock(const std::filesystem::path& directory);
// Returns no paths if `directory` does not exist.
Result<std::set<std::filesystem::path>> ListDirectory(const std::filesystem::path& directory);
// Succeeds if `path` does not exist.
Result<> RemoveRecursively(const std::filesystem::path& path);

}  // namespace localemix

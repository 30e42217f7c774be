#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"
#include "base/result.h"
#include "localemix/localemix.h"

namespace localemix {

// A bot or a visitor: one client of the C API, with a name and a pose. Thread-safe.
class Avatar {
 public:
  // Takes ownership of `client`.
  Avatar(localemix_client* client, uint64_t player_id, std::string name)
      : client_(client), player_id_(player_id), name_(std::move(name)) {}
  ~Avatar() { localemix_disconnect(client_); }

  localemix_client* GetClient() const { return client_; }
  uint64_t GetPlayerId() const { return player_id_; }
  const std::string& GetName() const { return name_; }
  localemix_status GetStatus() const;
  Pose GetPose() const;
  void SetPose(const Pose& pose);

 private:
  localemix_client* const client_;
  const uint64_t player_id_;
  const std::string name_;
  mutable std::mutex pose_mutex_;
  Pose pose_;
};

inline constexpr uint64_t kRadioChannelId = 1;

// What the game server signs for an avatar.
struct AvatarRole {
  bool is_loud = false;       // As on a stage.
  bool is_spectator = false;  // Only other spectators hear it.
  bool has_radio = false;     // It may speak on kRadioChannelId.
  bool operator==(const AvatarRole&) const = default;
};

// Stands in for a game server: assigns player IDs and knows who is in the world. Not thread-safe.
class AvatarRegistry {
 public:
  using TokenMinter = std::function<Result<std::string>(uint64_t player_id, Vector3 position)>;
  using RoleSigner = std::function<Result<std::string>(uint64_t player_id, AvatarRole role)>;

  AvatarRegistry(TokenMinter mint_token, RoleSigner sign_role);

  // The avatar prefers `site`, and leaves the world when its last reference is dropped.
  Result<std::shared_ptr<Avatar>> ConnectAvatar(std::string name, SiteId site, const Pose& pose);
  std::vector<std::shared_ptr<Avatar>> GetAvatars() const;
  Result<std::string> SignRole(const Avatar& avatar, AvatarRole role) const {
    return sign_role_(avatar.GetPlayerId(), role);
  }

 private:
  TokenMinter mint_token_;
  RoleSigner sign_role_;
  uint64_t next_player_id_;
  std::vector<std::weak_ptr<Avatar>> avatars_;
};

}  // namespace localemix

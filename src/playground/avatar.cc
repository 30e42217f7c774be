#include "playground/avatar.h"

#include <unistd.h>

namespace localemix {
namespace {

// Keeps the IDs apart from those of `localemix talk` and of another playground.
constexpr uint64_t kPlayerIdsPerProcess = 10'000'000;

localemix_vector ToApiVector(Vector3 vector) { return {vector.x, vector.y, vector.z}; }

}  // namespace

localemix_status Avatar::GetStatus() const {
  localemix_status status{};
  localemix_get_status(client_, &status);
  return status;
}

Pose Avatar::GetPose() const {
  const std::lock_guard lock(pose_mutex_);
  return pose_;
}

void Avatar::SetPose(const Pose& pose) {
  const localemix_pose api_pose{.position = ToApiVector(pose.position),
                                .velocity = ToApiVector(pose.velocity),
                                .forward = {-std::sin(pose.yaw), std::cos(pose.yaw), 0}};
  const std::lock_guard lock(pose_mutex_);
  if (localemix_set_tagged_pose(client_, &api_pose, /*teleport_id=*/0) == LOCALEMIX_OK)
    pose_ = pose;
}

AvatarRegistry::AvatarRegistry(TokenMinter mint_token, RoleSigner sign_role)
    : mint_token_(std::move(mint_token)),
      sign_role_(std::move(sign_role)),
      next_player_id_(getpid() * kPlayerIdsPerProcess) {}

Result<std::shared_ptr<Avatar>> AvatarRegistry::ConnectAvatar(std::string name, SiteId site,
                                                              const Pose& pose) {
  const uint64_t player_id = next_player_id_++;
  const Result<std::string> token = mint_token_(player_id, pose.position);
  if (!token) return MakeError(token.error());
  const localemix_config config{
      .token = token->c_str(), .has_preferred_site = true, .preferred_site = ToInteger(site)};
  localemix_client* client = nullptr;
  if (localemix_connect(&config, &client) != LOCALEMIX_OK) {
    return MakeError(localemix_get_last_error());
  }
  auto avatar = std::make_shared<Avatar>(client, player_id, std::move(name));
  avatar->SetPose(pose);
  std::erase_if(avatars_, [](const std::weak_ptr<Avatar>& entry) { return entry.expired(); });
  avatars_.push_back(avatar);
  return avatar;
}

std::vector<std::shared_ptr<Avatar>> AvatarRegistry::GetAvatars() const {
  std::vector<std::shared_ptr<Avatar>> avatars;
  for (const std::weak_ptr<Avatar>& entry : avatars_) {
    if (std::shared_ptr<Avatar> avatar = entry.lock()) avatars.push_back(std::move(avatar));
  }
  return avatars;
}

}  // namespace localemix

#pragma once

#include "base/geometry.h"
#include "base/ids.h"

namespace localemix {

struct FrameContent;

// Decides which of the frames that the shards publish one core takes.
class FrameFilter {
 public:
  virtual ~FrameFilter() = default;

  // False if no listener of the core is near `position`. Called for every frame of the mixer.
  virtual bool SelectsPosition(InstanceId /*instance*/, Vector3 /*position*/) const { return true; }
  // Speeds up a following SelectsPosition.
  virtual void PrefetchPosition(InstanceId /*instance*/, Vector3 /*position*/) const {}
  // Called for each frame at a selected position.
  virtual bool AdmitFrame(const FrameContent& /*frame*/) { return true; }
};

}  // namespace localemix

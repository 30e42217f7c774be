localemix_add_library(dsp localemix_protocol PkgConfig::highway absl::inlined_vector Boost::headers)
# The kernel keeps its accumulators in arrays, which cannot hold Arm's sizeless vectors.
target_compile_definitions(localemix_dsp PUBLIC
  "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)")

localemix_add_library(mixing localemix_audio PkgConfig::highway absl::flat_hash_map)

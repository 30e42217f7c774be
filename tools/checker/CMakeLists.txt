localemix_add_library(checker localemix_workload localemix_audio absl::btree absl::flat_hash_map
                      absl::inlined_vector fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)

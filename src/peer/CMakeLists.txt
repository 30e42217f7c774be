localemix_add_library(peer localemix_protocol absl::flat_hash_map absl::flat_hash_set)

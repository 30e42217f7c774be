localemix_add_library(routing localemix_protocol absl::flat_hash_map absl::flat_hash_set)

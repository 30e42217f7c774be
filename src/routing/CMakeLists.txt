localemix_add_library(routing localemix_peer absl::btree absl::inlined_vector)

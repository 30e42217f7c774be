localemix_add_library(placement localemix_map absl::flat_hash_map absl::flat_hash_set Boost::headers)

localemix_add_library(workload localemix_base absl::strings absl::flat_hash_set Boost::headers fmt::fmt)

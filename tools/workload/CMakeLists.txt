localemix_add_library(workload localemix_base absl::strings absl::flat_hash_set Boost::headers fmt::fmt)

add_executable(localemix-workload main.cc)
target_link_libraries(localemix-workload PRIVATE localemix_workload CLI11::CLI11)

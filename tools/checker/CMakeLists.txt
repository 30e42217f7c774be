localemix_add_library(checker localemix_workload localemix_codec absl::btree absl::flat_hash_map
                      absl::inlined_vector absl::strings fmt::fmt nlohmann_json::nlohmann_json
                      Threads::Threads)
localemix_use_unity_build(localemix_checker)

add_executable(localemix-recheck main.cc)
target_link_libraries(localemix-recheck PRIVATE localemix_checker CLI11::CLI11)

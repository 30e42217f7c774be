add_executable(routing_benchmark main.cc player_driver.cc)
target_include_directories(routing_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(routing_benchmark PRIVATE
  localemix_routing localemix_workload CLI11::CLI11 fmt::fmt)

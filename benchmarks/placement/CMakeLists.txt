# The placement tests use the same model.
add_library(localemix_placement_model STATIC
  cluster_model.cc evaluator.cc mixer_model.cc pair_statistics.cc)
target_include_directories(localemix_placement_model PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(localemix_placement_model PUBLIC
  localemix_mixer localemix_placement localemix_workload)

add_executable(placement_benchmark main.cc)
target_link_libraries(placement_benchmark PRIVATE
  localemix_placement_model localemix_net CLI11::CLI11)

add_executable(placement_optimality integer_program.cc optimality.cc)
target_link_libraries(placement_optimality PRIVATE localemix_placement_model CLI11::CLI11)
add_test(NAME placement_optimality COMMAND placement_optimality --instances 5)

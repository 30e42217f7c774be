localemix_add_library(cli localemix_playground CLI11::CLI11 PkgConfig::sndfile
                      absl::failure_signal_handler absl::symbolize)
localemix_use_unity_build(localemix_cli)

add_executable(localemix_program main.cc)
set_target_properties(localemix_program PROPERTIES OUTPUT_NAME localemix)
target_compile_definitions(localemix_program PRIVATE LOCALEMIX_VERSION="${PROJECT_VERSION}")
target_link_libraries(localemix_program PRIVATE localemix_cli)

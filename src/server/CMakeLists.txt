localemix_add_library(server localemix_mixer localemix_controller localemix_net Boost::headers
  absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::prometheus spdlog::spdlog
  tomlplusplus::tomlplusplus PkgConfig::ogg PkgConfig::opus)
target_include_directories(localemix_server SYSTEM PRIVATE ${PROTOZERO_INCLUDE_DIR})
localemix_use_unity_build(localemix_server)
set_property(SOURCE process/metrics.cc PROPERTY COMPILE_DEFINITIONS
  LOCALEMIX_VERSION="${PROJECT_VERSION}")

include(${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
localemix_embed_files(localemix_server common ${PROJECT_SOURCE_DIR}/web/common)
localemix_embed_files(localemix_server dashboard ${PROJECT_SOURCE_DIR}/web/dashboard)

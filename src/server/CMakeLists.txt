localemix_add_library(server localemix_mixer localemix_controller localemix_net Boost::headers
  absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib
  tomlplusplus::tomlplusplus)

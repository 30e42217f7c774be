localemix_add_library(audio localemix_protocol PkgConfig::opus)

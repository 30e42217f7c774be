localemix_add_library(codec localemix_protocol PkgConfig::opus)

localemix_add_library(protocol localemix_base PkgConfig::sodium)

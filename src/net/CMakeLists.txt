localemix_add_library(net localemix_base PkgConfig::highway Threads::Threads)

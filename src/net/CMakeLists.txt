localemix_add_library(net localemix_base Threads::Threads)

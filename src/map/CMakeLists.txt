localemix_add_library(map localemix_routing fmt::fmt)

localemix_add_library(base tl::expected)

localemix_add_library(base tl::expected $<$<PLATFORM_ID:Windows>:ws2_32>)

localemix_add_library(workload localemix_base fmt::fmt)

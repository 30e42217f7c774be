localemix_add_library(controller localemix_mixing localemix_placement absl::strings Boost::headers)

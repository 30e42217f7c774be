localemix_add_library(sdk localemix_client localemix_audio Threads::Threads)

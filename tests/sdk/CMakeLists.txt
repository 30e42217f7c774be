localemix_add_test(sdk unit localemix_sdk localemix_net)
target_link_options(sdk_test PRIVATE LINKER:--wrap=_Znwm,--wrap=pthread_mutex_lock)

localemix_add_test(sdk unit localemix_sdk localemix_net)

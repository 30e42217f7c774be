localemix_add_test(map unit localemix_map)

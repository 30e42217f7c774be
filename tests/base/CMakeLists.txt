localemix_add_test(base unit localemix_base)

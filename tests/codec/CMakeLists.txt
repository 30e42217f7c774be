localemix_add_test(codec unit localemix_celt)

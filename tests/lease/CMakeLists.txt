localemix_add_test(lease unit localemix_lease)

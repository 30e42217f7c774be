localemix_add_test(testbed unit localemix_bots)

localemix_add_test(mixer unit localemix_mixer)

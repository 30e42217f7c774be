localemix_add_test(audio unit localemix_audio)

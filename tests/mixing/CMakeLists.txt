localemix_add_test(mixing unit localemix_mixing localemix_net localemix_sdk PkgConfig::sndfile)

localemix_add_test(sound unit localemix_simulator localemix_sdk PkgConfig::sndfile)
target_sources(sound_test PRIVATE ../system/cluster_fixture.cc ../system/test_player.cc
               ${PROJECT_SOURCE_DIR}/benchmarks/mixing/quality_measure.cc)
localemix_use_unity_build(sound_test)

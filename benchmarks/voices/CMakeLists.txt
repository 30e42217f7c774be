add_executable(voices_benchmark main.cc peer_feed.cc voice_script.cc ../mixing/speech.cc)
target_include_directories(voices_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(voices_benchmark PRIVATE
  localemix_mixer localemix_sdk localemix_workload CLI11::CLI11 fmt::fmt PkgConfig::sndfile)

add_executable(mixing_benchmark cheer_benchmark.cc crowd_script.cc decoder_benchmark.cc
  encoder_benchmark.cc engine_benchmark.cc main.cc plaza_script.cc quality_benchmark.cc
  quality_measure.cc roofline.cc speech.cc test_signals.cc)
target_include_directories(mixing_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(mixing_benchmark PRIVATE
  localemix_mixing localemix_net localemix_sdk localemix_workload CLI11::CLI11 fmt::fmt
  PkgConfig::sndfile)

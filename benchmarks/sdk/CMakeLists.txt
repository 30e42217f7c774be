add_executable(sdk_call_benchmark call_benchmark.cc)
target_link_libraries(sdk_call_benchmark PRIVATE localemix::localemix)

add_executable(sdk_delay_benchmark delay_benchmark.cc)
target_link_libraries(sdk_delay_benchmark PRIVATE localemix::localemix)

add_executable(sdk_glitch_benchmark glitch_benchmark.cc
               ${PROJECT_SOURCE_DIR}/tests/sound/recording.cc)
target_include_directories(sdk_glitch_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(sdk_glitch_benchmark PRIVATE localemix::localemix localemix_server)
add_dependencies(sdk_glitch_benchmark localemix_program)

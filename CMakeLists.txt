cmake_minimum_required(VERSION 3.25)
project(localemix VERSION 0.4.0 DESCRIPTION "Proximity voice service" LANGUAGES C CXX)

option(LOCALEMIX_BUILD_SERVER "Build the servers and tools, not only the client library"
       ${PROJECT_IS_TOP_LEVEL})
option(LOCALEMIX_BUILD_TESTS "Build the tests and benchmarks" ${LOCALEMIX_BUILD_SERVER})

include(cmake/targets.cmake)
include(cmake/dependencies.cmake)

foreach(directory base protocol codec jitter lease client sdk)
  add_subdirectory(src/${directory})
endforeach()

if(LOCALEMIX_BUILD_SERVER)
  foreach(directory net dsp overload speakers mixing peer routing channels completeness map placement mixer controller server playground cli)
    add_subdirectory(src/${directory})
  endforeach()
  foreach(directory workload checker testbed bots simulator loadtest)
    add_subdirectory(tools/${directory})
  endforeach()
endif()

include(cmake/install.cmake)

if(LOCALEMIX_BUILD_TESTS)
  enable_testing()
  add_custom_target(unit_tests)
  add_subdirectory(examples)
  localemix_add_subdirectories(tests)
  localemix_add_subdirectories(benchmarks)
endif()

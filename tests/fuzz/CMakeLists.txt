# Each *_fuzzer.cc defines the two functions of fuzzer.h. The `fuzz` preset links it with libFuzzer.
# Any other build turns it into a test that runs its seed inputs.
add_library(fuzz_support STATIC datagram_mutator.cc field_mutator.cc fuzz_script.cc
            fuzzed_cluster.cc numeric_resolver.cc)
target_include_directories(fuzz_support PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fuzz_support PUBLIC localemix_sdk localemix_server localemix_simulator
                      GTest::gtest)
target_link_options(fuzz_support INTERFACE LINKER:--wrap=getaddrinfo,-u,__wrap_getaddrinfo)

add_library(fuzz_seed_main OBJECT seed_main.cc)
target_link_libraries(fuzz_seed_main PUBLIC fuzz_support)
add_library(fuzz_libfuzzer_main OBJECT libfuzzer_main.cc)
target_link_libraries(fuzz_libfuzzer_main PUBLIC fuzz_support)

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  list(APPEND fuzzers ${name})
  add_executable(${name} ${source})
  if(LOCALEMIX_USE_LIBFUZZER)
    target_link_libraries(${name} PRIVATE fuzz_libfuzzer_main -fsanitize=fuzzer)
  else()
    target_link_libraries(${name} PRIVATE fuzz_seed_main)
    add_test(NAME ${name} COMMAND ${name})
    set_tests_properties(${name} PROPERTIES LABELS unit)
  endif()
endforeach()
add_custom_target(fuzzers DEPENDS ${fuzzers})
add_dependencies(unit_tests fuzzers)

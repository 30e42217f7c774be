file(GLOB scripts CONFIGURE_DEPENDS *.test.js)
foreach(script ${scripts})
  cmake_path(GET script STEM name)
  add_test(NAME BrowserTest.${name} COMMAND node --test ${script})
  # CTest starts tests with a COST first, and these take the longest.
  set_tests_properties(BrowserTest.${name} PROPERTIES LABELS process TIMEOUT 600 COST 40
                       PROCESSORS ${LOCALEMIX_REAL_TIME_CORE_COUNT}
                       ENVIRONMENT LOCALEMIX_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-math-errno)

# Defines the static library localemix_<name> from the current directory tree, except main.cc.
# The remaining arguments are its public dependencies.
function(localemix_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h CMakeLists.txt)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(localemix_${name} STATIC ${sources})
  set_target_properties(localemix_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(localemix_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tools ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(localemix_${name} PUBLIC ${ARGN})
endfunction()

# CTest reserves this many cores for a test in real time. With fewer, it runs the test alone.
set(LOCALEMIX_REAL_TIME_CORE_COUNT 4)

# Defines the GoogleTest program <name>_test from the current directory. `label` is "unit" for
# tests in virtual time, "process" for tests that run real processes in real time, or "serial" for
# such tests that need the whole machine.
function(localemix_add_test name label)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${ARGN})
  target_compile_options(${name}_test PRIVATE -O1)  # The time is spent in the libraries under test.
  if(label STREQUAL "unit")
    add_dependencies(unit_tests ${name}_test)
    set(scheduling PROCESSORS 1)
  elseif(label STREQUAL "serial")
    set(scheduling RUN_SERIAL TRUE)
  else()
    set(scheduling PROCESSORS ${LOCALEMIX_REAL_TIME_CORE_COUNT})
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${label} ${scheduling} TIMEOUT 600)
endfunction()

# For a target whose files mostly consist of the same headers: compiles them in groups, which takes
# under a third of the time. Their private names must then differ. The remaining arguments are files
# that stay apart, because a test replaces their functions at link time.
function(localemix_use_unity_build target)
  if(ARGN)
    set_source_files_properties(${ARGN} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 8)
endfunction()

# Adds every subdirectory of `parent` that has a CMakeLists.txt.
function(localemix_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# bin/faulty/ holds the product's programs, linked from its unchanged libraries. The linker redirects
# the calls of a few functions to the wrappers in this directory.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(libraries client controller lease map mixer mixing protocol)
list(TRANSFORM libraries REPLACE "(.+)" "$<TARGET_FILE:localemix_\\1>")
add_custom_command(
  OUTPUT wrapped_symbols.h wrap_options.txt
  COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/find_symbols.py --sources ${sources}
          --libraries ${libraries}
  DEPENDS find_symbols.py ${sources} ${libraries})

add_library(planted_faults OBJECT ${sources} wrapped_symbols.h)
target_link_libraries(planted_faults PUBLIC localemix_loadtest)
target_include_directories(planted_faults PRIVATE ${PROJECT_SOURCE_DIR})
target_include_directories(planted_faults SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_options(planted_faults PUBLIC @${CMAKE_CURRENT_BINARY_DIR}/wrap_options.txt)

function(add_faulty_program name main_source)
  add_executable(faulty_${name} ${PROJECT_SOURCE_DIR}/${main_source})
  set_target_properties(faulty_${name} PROPERTIES OUTPUT_NAME ${name}
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/faulty)
  target_compile_definitions(faulty_${name} PRIVATE LOCALEMIX_VERSION="${PROJECT_VERSION}")
  target_link_libraries(faulty_${name} PRIVATE planted_faults)
endfunction()

add_faulty_program(localemix src/cli/main.cc)
add_faulty_program(localemix-loadtest tools/loadtest/main.cc)

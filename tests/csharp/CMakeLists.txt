localemix_add_test(csharp process localemix_server)
file(GLOB package_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bindings/csharp/Runtime/*.cs)
file(GLOB test_sources CONFIGURE_DEPENDS *.cs)
set(program ${CMAKE_CURRENT_BINARY_DIR}/CSharpTests.exe)
# Unity 2019.4 has C# 7. The package is compiled by itself, as a backend has it, and as in Unity.
set(compiler mcs -langversion:7 -warn:4 -warnaserror)
add_custom_command(OUTPUT ${program} DEPENDS ${package_sources} ${test_sources}
  COMMAND ${compiler} -target:library -out:Localemix.Voice.dll ${package_sources}
  COMMAND ${compiler} -define:UNITY_5_3_OR_NEWER -out:${program} ${package_sources} ${test_sources})
add_custom_target(csharp_program DEPENDS ${program})
target_compile_definitions(csharp_test PRIVATE CSHARP_PROGRAM="${program}"
                           INCLUDE_DIRECTORY="${PROJECT_SOURCE_DIR}/include"
                           LIBRARY_DIRECTORY="$<TARGET_FILE_DIR:localemix>")
add_dependencies(csharp_test csharp_program localemix localemix_program)

localemix_add_test(cluster process localemix_server localemix_sdk localemix_simulator)
target_compile_definitions(cluster_test PRIVATE SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                           BUILD_DIRECTORY="${PROJECT_BINARY_DIR}"
                           LIBRARY_DIRECTORY="$<TARGET_FILE_DIR:localemix>")
add_dependencies(cluster_test localemix localemix_program)

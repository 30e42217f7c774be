localemix_add_test(talk process localemix_server localemix_sdk PkgConfig::sndfile)
target_compile_definitions(talk_test PRIVATE EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
add_dependencies(talk_test localemix_program example_listen example_sdl_voice)

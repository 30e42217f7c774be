find_package(SDL2 REQUIRED)

add_executable(example_listen listen.c)
target_link_libraries(example_listen PRIVATE localemix::localemix)

add_executable(example_sdl_voice sdl_voice.c)
target_link_libraries(example_sdl_voice PRIVATE localemix::localemix SDL2::SDL2)

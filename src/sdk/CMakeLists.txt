localemix_add_library(sdk localemix_client localemix_codec PkgConfig::speexdsp Threads::Threads
                      PkgConfig::webrtc localemix_mbedtls $<$<PLATFORM_ID:Windows>:winmm>)
target_compile_definitions(localemix_sdk PRIVATE LOCALEMIX_EXPORTS)

# The shared library that games link. It exports the C API only.
add_library(localemix SHARED $<TARGET_OBJECTS:localemix_sdk>)
add_library(localemix::localemix ALIAS localemix)
target_link_libraries(localemix PRIVATE localemix_sdk)
target_include_directories(localemix INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:include>)
set_target_properties(localemix PROPERTIES VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR})
if(WIN32)
  set_target_properties(localemix PROPERTIES PREFIX "")
  target_link_options(localemix PRIVATE -static)
elseif(NOT APPLE)
  # It stays loaded, because a thread that resolves a host name may outlive its client.
  target_link_options(localemix PRIVATE LINKER:-z,nodelete
                      LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
endif()

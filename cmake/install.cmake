# The component "client" is the library that games link. "server" is the program with its units.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# Installs NOTICE, and the licence texts of the Debian packages that the remaining arguments name.
function(localemix_install_notices component package)
  set(directory ${CMAKE_INSTALL_DATADIR}/doc/${package})
  install(FILES NOTICE DESTINATION ${directory} COMPONENT ${component})
  foreach(dependency ${ARGN})
    file(REAL_PATH /usr/share/doc/${dependency}/copyright licence_file)
    install(FILES ${licence_file} DESTINATION ${directory}/third-party RENAME ${dependency}
            COMPONENT ${component} OPTIONAL)
  endforeach()
endfunction()

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/localemix)
set(pkgconfig_directory ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/localemix.pc.in localemix.pc @ONLY)
write_basic_package_version_file(localemix-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS localemix EXPORT localemix-config COMPONENT client)
install(DIRECTORY include/localemix TYPE INCLUDE COMPONENT client)
install(EXPORT localemix-config NAMESPACE localemix:: DESTINATION ${package_directory}
        COMPONENT client)
install(FILES ${PROJECT_BINARY_DIR}/localemix-config-version.cmake
        DESTINATION ${package_directory} COMPONENT client)
install(FILES ${PROJECT_BINARY_DIR}/localemix.pc DESTINATION ${pkgconfig_directory}
        COMPONENT client)
localemix_install_notices(client liblocalemix-dev libexpected-dev libmbedtls-dev libopus-dev
                          libsodium-dev libspeexdsp-dev libwebrtc-audio-processing-dev)

if(LOCALEMIX_BUILD_SERVER)
  localemix_install_notices(server localemix libabsl-dev libboost-dev libcli11-dev libexpected-dev
    libfmt-dev libhwy-dev libmbedtls-dev libogg-dev libopus-dev libprotozero-dev libsndfile1-dev libsodium-dev
    libspdlog-dev libspeexdsp-dev libssl-dev libtomlplusplus-dev libwebrtc-audio-processing-dev
    nlohmann-json3-dev prometheus-cpp-dev)
  install(TARGETS localemix_program COMPONENT server)
  foreach(role mixer controller etcd)
    configure_file(packaging/localemix.service.in systemd/localemix-${role}@.service @ONLY)
  endforeach()
  install(DIRECTORY ${PROJECT_BINARY_DIR}/systemd/ DESTINATION lib/systemd/system COMPONENT server)
  install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME localemix.conf
          COMPONENT server)
  install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 40-localemix.conf
          COMPONENT server)
  install(FILES packaging/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/localemix
          COMPONENT server)
  include(cmake/debian_packages.cmake)
endif()

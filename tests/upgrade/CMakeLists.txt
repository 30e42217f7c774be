set(release_commit 74e3656a)  # 0.3.0
set(release_directory ${PROJECT_BINARY_DIR}/releases/${release_commit})
add_test(NAME UpgradeTest.BuildsTheLastRelease
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/build_release.sh ${release_commit} ${release_directory})
set_tests_properties(UpgradeTest.BuildsTheLastRelease PROPERTIES
                     LABELS process RUN_SERIAL TRUE TIMEOUT 3600 FIXTURES_SETUP last_release)

add_executable(upgrade_test upgrade_test.cc)
target_include_directories(upgrade_test PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(upgrade_test PRIVATE GTest::gmock_main localemix_server)
target_compile_definitions(upgrade_test PRIVATE RELEASED_PROGRAM="${release_directory}/localemix")
add_dependencies(upgrade_test localemix_program)
add_test(NAME UpgradeTest.RunningClusterCrossesTheWireVersion COMMAND upgrade_test)
set_tests_properties(UpgradeTest.RunningClusterCrossesTheWireVersion PROPERTIES LABELS process
                     PROCESSORS ${LOCALEMIX_REAL_TIME_CORE_COUNT} TIMEOUT 600
                     FIXTURES_REQUIRED last_release)

execute_process(COMMAND git -C ${PROJECT_SOURCE_DIR} cat-file -e ${release_commit}^{commit}
                RESULT_VARIABLE lacks_release ERROR_QUIET)
if(lacks_release)
  message(WARNING "UpgradeTest is disabled: it builds commit ${release_commit}, which needs a full clone")
  set_tests_properties(UpgradeTest.BuildsTheLastRelease UpgradeTest.RunningClusterCrossesTheWireVersion
                       PROPERTIES DISABLED TRUE)
endif()

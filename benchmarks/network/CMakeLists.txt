pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)

add_executable(network_benchmark send_benchmark.cc)
target_link_libraries(network_benchmark PRIVATE localemix_net benchmark::benchmark_main
                      PkgConfig::uring)

# Checks spec/<model>.pml with all rules, and without each of the remaining arguments.
function(add_model_tests model)
  set(command ${PROJECT_SOURCE_DIR}/spec/check_model.sh ${PROJECT_SOURCE_DIR}/spec/${model}.pml)
  add_test(NAME spec.${model}.holds COMMAND ${command} 0)
  foreach(rule ${ARGN})
    add_test(NAME spec.${model}.fails_without_rule_${rule} COMMAND ${command} ${rule})
  endforeach()
endfunction()

add_model_tests(lease_safety 1 2 3 4 5 6 7 8 9 12 13)
add_model_tests(lease_liveness 10 11)
add_model_tests(completeness 1 2 3 4)

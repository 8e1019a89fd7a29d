include(GoogleTest)
add_custom_target(test_programs)

add_library(source_dir OBJECT source_dir.cc)
target_compile_definitions(source_dir PRIVATE TALLYMESH_CHECKOUT="${PROJECT_SOURCE_DIR}")

# Values in a test's name would hide its duration from CTest, and a busy machine may be slow even to list the tests.
function(tallymesh_discover program filter)
  gtest_discover_tests(${program} TEST_FILTER ${filter} NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 600 ${ARGN})
endfunction()

# tallymesh_test(FOLDER LIBRARY... [THREADS PATTERN...])
# One GoogleTest program, test_FOLDER, from the sources in tests/FOLDER. The patterns name the tests that start threads.
# Only those run under ThreadSanitizer, and thread_guard.cc fails any other that starts one.
function(tallymesh_test folder)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" THREADS)
  list(JOIN test_THREADS ":" threaded)
  if(TALLYMESH_SANITIZE STREQUAL thread AND NOT threaded)
    return()
  endif()

  set(program test_${folder})
  add_executable(${program})
  add_dependencies(test_programs ${program})
  tallymesh_folder_sources(${program} tests/${folder})
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${program} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_compile_definitions(${program} PRIVATE TALLYMESH_SOURCE_DIR=".")
  if(tallymesh_sim IN_LIST test_UNPARSED_ARGUMENTS AND NOT TALLYMESH_SANITIZE) # as in `tally sim`
    target_link_libraries(${program} PRIVATE ${MIMALLOC})
  endif()
  target_link_libraries(${program} PRIVATE source_dir GTest::gmock_main ${test_UNPARSED_ARGUMENTS})

  if(NOT TALLYMESH_SANITIZE) # The sanitizers have a pthread_create of their own.
    add_library(${program}_guard OBJECT thread_guard.cc)
    target_compile_definitions(${program}_guard PRIVATE TALLYMESH_THREADED_TESTS="${threaded}")
    target_link_libraries(${program} PRIVATE ${program}_guard)
  endif()

  tallymesh_discover(${program} "*-${threaded}")
  if(threaded)
    tallymesh_discover(${program} ${threaded} PROPERTIES LABELS threads)
  endif()
endfunction()

tallymesh_test(core tallymesh_router tallymesh_operator PkgConfig::nettle)
tallymesh_test(operator tallymesh_operator)
tallymesh_test(daemon tallymesh_daemon THREADS *)
tallymesh_test(topology tallymesh_topology)
tallymesh_test(incident tallymesh_web THREADS *)
add_dependencies(test_incident tally_verify)
target_compile_definitions(test_incident PRIVATE TALLYMESH_VERIFIER="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tally-verify")
tallymesh_test(scenario tallymesh_checks)
tallymesh_test(sim tallymesh_sim THREADS Fuzz.RandomScenariosGiveTheSameRecordsTwice ManyAskers.* *Threads*)
tallymesh_test(lab tallymesh_lab THREADS *)
tallymesh_test(attack tallymesh_sim)
tallymesh_test(hostile tallymesh_sim tallymesh_operator)
if(TARGET test_hostile)
  target_sources(test_hostile PRIVATE attack/arena.cc attack/rogue.cc)
endif()
if(TARGET tallymesh_sanitizer_options)
  tallymesh_test(sanitizers)
endif()
if(TARGET tallymesh_allocator)
  tallymesh_test(allocator tallymesh_allocator THREADS Threads.*)
endif()

# Never built. Without it the linter would borrow these files' options from whichever file has the closest name.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS fuzz/*.cc)
add_library(fuzzers_to_lint OBJECT EXCLUDE_FROM_ALL ${fuzzer_sources})
target_link_libraries(fuzzers_to_lint PRIVATE tallymesh_daemon tallymesh_scenario tallymesh_topology)
target_include_directories(fuzzers_to_lint PRIVATE .)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-fsigned-char -ffp-contract=off) # So that every router computes as those on x86-64 do.
endif()
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC 12 sees faults inside std::string (bug 105329), std::vector and absl::InlinedVector that cannot happen.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-stringop-overread)
  if(TALLYMESH_SANITIZE)
    add_compile_options(-Wno-array-bounds -Wno-stringop-overflow) # And more with a sanitizer.
  endif()
  add_compile_options(-Wno-subobject-linkage) # It takes the files of a unit (see units.cmake) for headers.
endif()

# Sanitizers find faults of memory and threads that tests alone miss; the gain was not measured. Off, because they slow the
# router. The presets asan, tsan and fuzz turn them on, for tests. See journal/decisions/fuzzing.md.
set(TALLYMESH_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")
if(TALLYMESH_SANITIZE)
  add_compile_options(-fsanitize=${TALLYMESH_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TALLYMESH_SANITIZE})
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    add_compile_options(-Wno-tsan) # It cannot see the fences in Asio, which also takes locks that it can.
    add_compile_options(-U__SANITIZE_THREAD__) # Or protobuf's headers lay out maps unlike its library.
    add_compile_definitions(_GLIBCXX_TSAN=1) # What that macro tells libstdc++: a shared_ptr's shortcut looks like a race.
  endif()
else()
  # Otherwise Abseil scatters its tables' entries on purpose. Our own checks stay: see base/invariant.h.
  add_compile_definitions(NDEBUG)
endif()

# The preset asan, whose tests are a quarter of the gate. tests/sanitizers plants each kind of error, to
# show that none gets past these options. See journal/decisions/gate.md.
if(TALLYMESH_SANITIZE STREQUAL "address,undefined" AND CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  add_compile_options(
    "SHELL:-mllvm -asan-use-stack-safety"      # no checks of accesses that are proven to be in bounds and in scope
    -fsanitize-address-use-after-return=never) # Clang 14 leaves that check off at run time, but compiles it
  set(sanitized_library_options "SHELL:-mllvm -inline-threshold=600") # the checks make small functions look large

  # Off, undefined behaviour is an illegal instruction: the report has its line and stack, and the tests are quicker.
  # Turn it on to have the kind of error and its values in words too. See journal/decisions/gate.md.
  option(TALLYMESH_UB_MESSAGES "Describe undefined behaviour" OFF)
  if(NOT TALLYMESH_UB_MESSAGES)
    add_compile_options(-fsanitize-trap=undefined -fno-sanitize-trap=vptr)
  endif()
  add_library(tallymesh_sanitizer_options OBJECT ${CMAKE_CURRENT_LIST_DIR}/sanitizer_options.cc)
  link_libraries(tallymesh_sanitizer_options)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(LLD ld.lld) # Debian 12's mold aborts on some programs: see journal/decisions/compiler.md.
if(LLD AND NOT CMAKE_CROSSCOMPILING)
  add_link_options(-fuse-ld=lld)
endif()
